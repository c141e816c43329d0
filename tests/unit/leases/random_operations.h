#pragma once

#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "support/relayed.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {

// Draws operations that often collide. Every secret is the same, except now and then a wrong one.
class RandomOperations {
 public:
  static constexpr Secret kSecret{42};

  RandomOperations(std::uint64_t seed, std::uint64_t names) : random_(seed), names_(names) {}

  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }
  Bytes name() { return "name/" + std::to_string(below(names_)); }
  Token token_near(std::uint64_t revision) {
    return {revision + 1 - below(std::min(revision + 1, 3 * names_))};
  }

  Operation next(std::uint64_t revision) {
    const Handle handle{token_near(revision), below(20) == 0 ? Secret{} : kSecret};
    const std::uint64_t kind = below(100);
    if (kind < 10) return Acquire{name(), kSecret, terms()};
    if (kind < 25) return Acquire{name(), kSecret, terms(), time() * (kind < 20 ? 1 : 50)};
    if (kind < 28) return AcquireAll{{{name(), kSecret}, {name() + "0x", kSecret}}, terms()};
    if (kind < 55) return Confirm{handle};
    if (kind < 70) return Renew{handle, below(2) == 0 ? 0ms : time()};
    if (kind < 82) return Release{handle};
    if (kind < 88) return Transfer{handle, kSecret};
    if (kind < 98) return Redeem{handle, kSecret, time(), value()};
    if (below(4) == 0) return ClearWaitQueue{name()};
    return Revoke{name(), below(2) == 0 ? std::optional(handle.token) : std::nullopt};
  }

  // Keys often repeat, now and then with another request.
  Operation relayed(std::uint64_t revision) {
    const IdempotencyKey key{{{below(4000)}}, {1'000'000'000}, {below(20) / 19}, {random_()}};
    return support::relayed(next(revision), below(4) == 0 ? std::nullopt : std::optional(key));
  }

 private:
  Millis time() { return kMinTtl + Millis(below(900)); }
  // Some are too long to lie in their row.
  Bytes value() { return Bytes(below(48), static_cast<char>(below(256))); }
  Terms terms() {
    constexpr std::uint16_t kLimits[] = {kExclusive, kExclusive, 2, 3, kShared};
    return {time() * (below(10) == 0 ? 10 : 1), kLimits[below(std::size(kLimits))], value()};
  }

  std::mt19937_64 random_;
  std::uint64_t names_;
};

}  // namespace tidelock::leases
