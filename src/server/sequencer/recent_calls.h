#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "nopaxos/batch.h"
#include "server/latencies.h"

namespace tidelock::server {

// What a door remembers of recent calls, so that most retries cost the replicas nothing. It may
// forget any of them at any time: the state machine is what makes a call run at most once.
class RecentCalls {
 public:
  struct Key {
    nopaxos::ConnectionId connection;
    nopaxos::CallId call;

    friend bool operator==(Key, Key) = default;
  };

  enum class Verdict : std::uint8_t {
    kPassOn,    // It is in flight from now on.
    kHoldBack,  // Another copy is in flight, or its answer is.
    kAnswered,  // See reply().
  };

  // A stamp may become a no-op, so a retry is held back only for twice the usual wait, within
  // these.
  static constexpr Duration kShortestHold = 5ms;
  static constexpr Duration kLongestHold = 250ms;

  Verdict arrived(Key key, Instant now);
  [[nodiscard]] ByteView reply(Key key) const { return calls_[place_of(key)].reply; }

  void answered(Key key, ByteView certified, ByteView answer, Instant now);
  void refused(Key key);
  void caught_up(Instant when) { caught_up_at_ = when; }
  // What was in flight may never be answered. A deputy holds nothing back, since what it passes on
  // can be lost without its knowing.
  void session_changed(bool ours) {
    ++era_;
    holds_back_ = ours;
  }

  // Of the calls that it still remembered when they were answered.
  [[nodiscard]] const Latencies& latencies() const { return latencies_; }

 private:
  static constexpr std::size_t kPlaces = 1 << 14;  // A newer call takes an older one's place.

  static constexpr Duration kLongestCrossing = 20ms;  // As long as the door's queue can be.

  struct Call {
    Key key;
    std::uint64_t era = 0;
    Instant first_passed_at;
    Instant held_until;
    Instant answered_at;
    Bytes reply;  // Empty while it is in flight.
  };

  static std::size_t place_of(Key key);

  std::vector<Call> calls_{kPlaces};
  std::uint64_t era_ = 0;
  bool holds_back_ = true;
  Duration usual_wait_{};
  Instant caught_up_at_;  // What the door reads now arrived after this.
  Latencies latencies_;
};

}  // namespace tidelock::server
