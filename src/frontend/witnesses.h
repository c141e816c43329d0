#pragma once

#include <array>
#include <utility>
#include <vector>

#include "frontend/call.h"
#include "leases/principal.h"
#include "nopaxos/settings.h"

namespace tidelock::frontend {

// The stranded clients of a frontend that is cut off: they have searched for another frontend, and
// come back. They bear out its complaint, and so can cause a failover. But a client may be deaf, or
// lie. So each runner's word is good for one failover, for as long as the fault of the link lasts.
class Witnesses {
 public:
  using Runner = std::pair<leases::PrincipalId, Host>;

  explicit Witnesses(const nopaxos::Settings& settings) : settings_(settings) {}

  // Any sequencer has replied, and named the latest session.
  void on_reply(std::uint8_t from, nopaxos::SessionNumber session, Instant now);
  // The window of a frontend that is cut off fills for good, and it then refuses every new call. It
  // remembers a sample of those, to know when one comes back. For any other, this returns `now`.
  [[nodiscard]] Instant first_refused(const CallKey& key, Instant now);
  void on_stranded(const Runner& runner, Instant now);
  [[nodiscard]] nopaxos::Stranded verdict(Instant now) const;

 private:
  // For each fault. This bounds the failovers that a machine with many addresses can cause.
  static constexpr std::size_t kMostWitnesses = 16;

  // A client's search is back at each frontend within this long.
  static constexpr Duration kLongestLap = 2s;

  struct Refused {
    CallKey key;
    Instant first_at;
    Instant last_at = Instant::min();
  };

  struct Link {
    Instant heard_at = Instant::min();
    Instant heard_since;  // Without falling silent.
    nopaxos::SessionNumber session;
    std::vector<Runner> spent;  // A failover has followed their word, in this silence.
  };

  [[nodiscard]] bool lately(Instant at, Instant now) const {
    return at >= now - settings_.frontend_timeout();
  }
  [[nodiscard]] bool is_new(const Runner& runner, const Link& link, Instant now) const;

  const nopaxos::Settings& settings_;
  std::array<Link, nopaxos::kMaxSequencers> links_;
  std::array<Refused, 256> refused_{};
  Instant stranded_at_ = Instant::min();
  Runner witness_;  // The latest whose word is new.
  Instant witnessed_at_ = Instant::min();
};

}  // namespace tidelock::frontend
