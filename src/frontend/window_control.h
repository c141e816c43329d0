#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace tidelock::frontend {

// How much may be in flight between a frontend and the sequencer, in units of cost.
struct Window {
  std::uint32_t full = 0;
  // Enough to keep the group busy, with no queue. A host that is beyond its share may forward only
  // while less than this is in flight. So a flood uses the spare capacity, and delays nobody else.
  std::uint32_t without_queue = 0;
};

enum class Pressure : std::uint8_t {
  kNone,
  kBeyondShare,  // Calls wait, but most of the window is free: their hosts are beyond their shares.
  kWindowFull,
};

// Sizes the window: the granted rate, times the least round trip plus some slack.
//
// Under loss or on a busy machine, round trips are many times the least, and a small slack would
// limit throughput. Behind a narrow network, a large slack would overflow the sequencer's network
// queue, which then drops stamps. Heartbeats pass through that queue and not through the replicas,
// so their round trips tell the two cases apart. The slack shrinks while heartbeats are delayed,
// and otherwise grows while calls wait for the window.
//
// After an answer that took seconds, the window starts small and grows with each quicker answer, as
// in TCP's slow start. So calls for a very slow group wait in the backlog, which is fair, and not
// in the sequencer's queue.
class WindowControl {
 public:
  void on_answer(Duration round_trip, Pressure pressure);
  void on_heartbeat(Duration round_trip);
  void advance(Instant now);

  [[nodiscard]] Window window(std::uint32_t rate) const;
  [[nodiscard]] Duration usual_round_trip() const { return usual_round_trip_; }

 private:
  std::optional<Duration> least_round_trip_;
  Duration usual_round_trip_{};
  std::optional<Duration> least_heartbeat_;
  unsigned delayed_periods_ = 0;             // In a row.
  std::optional<Duration> slack_;            // Unset while it is at rest.
  std::optional<std::uint32_t> slow_start_;  // A limit on the window, if it has ever restarted.

  // These are for the present period.
  Instant period_ends_at_;
  std::uint32_t answered_ = 0;
  std::uint32_t limited_ = 0;
  std::optional<Duration> quickest_heartbeat_;

  [[nodiscard]] Duration resting_slack() const;
};

}  // namespace tidelock::frontend
