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
  } else if (forwarding_ ? may_still_come(call, now) : now < call.held_until) {
    return forwarding_ ? Verdict::kReassure : Verdict::kHoldBack;
  }
  call.passed_at = now;
  call.held_until = now + std::clamp(2 * usual_wait_, kShortestHold, kLongestHold);
  return Verdict::kPassOn;
}

// What a deputy forwards can be lost, but answers come in order, so a later one shows that. Until
// then the delay is the sequencer's, and a client that asked everywhere would only add to it.
bool RecentCalls::may_still_come(const Call& call, Instant now) const {
  return call.passed_at >= newest_answered_ && now < last_answer_at_ + kLongestReassurance;
}

void RecentCalls::answered(Key key, ByteView certified, ByteView answer, Instant now) {
  Call& call = calls_[place_of(key)];
  if (call.key != key || !call.reply.empty()) return;
  call.reply.append(certified).append(answer);
  call.answered_at = last_answer_at_ = now;
  newest_answered_ = std::max(newest_answered_, call.first_passed_at);
  latencies_.add(std::max(now - call.first_passed_at, 0ns));
  usual_wait_ += (std::min(now - call.first_passed_at, kLongestHold) - usual_wait_) / 16;
}

void RecentCalls::refused(Key key) {
  Call& call = calls_[place_of(key)];
  if (call.key == key && call.reply.empty()) call.key = {};
}

// Connection ids are random, and one connection's consecutive calls never collide.
std::size_t RecentCalls::place_of(Key key) {
  return ((key.connection.value >> 32) + key.call.value) % kPlaces;
}

}  // namespace tidelock::server
