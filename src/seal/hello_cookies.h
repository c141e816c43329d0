#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>

#include "base/time.h"
#include "seal/cookie_tag.h"
#include "seal/packet.h"

namespace tidelock::seal {

// Tells a fresh hello from a replayed one, exactly, without a clock in common with the client.
//
// A welcome costs an X25519 operation, so only a limited number are made, and a replay must not use
// one up. A hello is therefore welcomed only with a cookie: a MAC of that hello and its source
// address, under a secret that only this object has. The hello's proof covers the cookie, so nobody
// without the principal's key can add one. A cookie expires with its secret, so the set of spent
// cookies can be complete and yet small. Issuing a cookie stores nothing.
class HelloCookies {
 public:
  // A cookie is valid for at least one period, which must be longer than any round trip.
  static constexpr Duration kPeriod = 2s;

  explicit HelloCookies(CookieTag::Word cookie_tag) : cookie_tag_(cookie_tag) {}

  [[nodiscard]] Cookie issue(const Hello& hello, ByteView source, Instant now);
  // Whether the hello's cookie was issued here for this hello and source, and is still usable.
  [[nodiscard]] bool is_fresh(const Hello& hello, ByteView source, Instant now);
  // The caller's limit on welcomes bounds the memory that this takes.
  void spend(const Hello& hello);

 private:
  struct Period {
    Key secret = random_key();
    absl::flat_hash_set<std::uint64_t> spent;  // The first 64 bits of those spent in this period.
  };

  [[nodiscard]] Cookie cookie_for(const Key& secret, const Hello& hello, ByteView source) const;
  void expire(Instant now);

  CookieTag::Word cookie_tag_;
  std::array<Period, 2> periods_;  // The current one, and the one before.
  Instant period_ends_at_;
};

}  // namespace tidelock::seal
