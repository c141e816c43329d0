#include "server/sequencer/recent_calls.h"

#include <algorithm>

namespace tidelock::server {

RecentCalls::Verdict RecentCalls::arrived(Key key, Instant now) {
  Call& call = calls_[place_of(key)];
  if (call.key == key && !call.reply.empty()) {
    // A door that is behind reads copies that were sent before the answer. If it answered them all,
    // it would fall further behind.
    const bool crossed =
        call.answered_at > caught_up_at_ && now < call.answered_at + kLongestCrossing;
    return crossed ? Verdict::kHoldBack : Verdict::kAnswered;
  }
  if (call.key != key || call.era != era_) {
    call.key = key;
    call.era = era_;
    call.first_passed_at = now;
    call.reply.clear();
  } else if (holds_back_ && now < call.held_until) {
    return Verdict::kHoldBack;
  }
  call.held_until = now + std::clamp(2 * usual_wait_, kShortestHold, kLongestHold);
  return Verdict::kPassOn;
}

void RecentCalls::answered(Key key, ByteView certified, ByteView answer, Instant now) {
  Call& call = calls_[place_of(key)];
  if (call.key != key || !call.reply.empty()) return;
  call.reply.append(certified).append(answer);
  call.answered_at = now;
  latencies_.add(std::max(now - call.first_passed_at, 0ns));
  usual_wait_ += (std::min(now - call.first_passed_at, kLongestHold) - usual_wait_) / 16;
}

void RecentCalls::refused(Key key) {
  Call& call = calls_[place_of(key)];
  if (call.key == key && call.reply.empty()) call.key = {};
}

// Connection ids are random, and one connection's consecutive calls never collide.
std::size_t RecentCalls::place_of(Key key) {
  return (key.connection.high + key.call.value) % kPlaces;
}

}  // namespace tidelock::server
