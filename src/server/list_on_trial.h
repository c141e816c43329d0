#pragma once

#include <utility>

#include "base/time.h"
#include "protocol/member_list.h"

namespace tidelock::server {

// A member list that a proxy learned under a key that has since been retired, so a thief may have
// made it up. A true list is repeated at once under the new key, which ends the trial. Until then
// the proxy tries this list and its file's in turns, since the file may be outdated.
class ListOnTrial {
 public:
  ListOnTrial(nopaxos::MemberList learned, Instant now)
      : learned_(std::move(learned)), turn_ends_(now + kTurn) {}

  // Early in a turn, a message may still answer one that was sent in the turn before.
  void hear_sequencer(Instant now) {
    file_answers_ |= is_files_turn_ && now >= turn_ends_ - kTurn / 2;
  }

  [[nodiscard]] bool is_turn_over(Instant now) const { return now >= turn_ends_; }
  // Whether a sequencer answers at the file's address, though it tells of no change of members.
  [[nodiscard]] bool is_refuted() const { return file_answers_; }

  // The list to try next.
  nopaxos::MemberList next_turn(Instant now) {
    turn_ends_ = now + kTurn;
    is_files_turn_ = !is_files_turn_;
    return is_files_turn_ ? nopaxos::MemberList{} : learned_;
  }

 private:
  static constexpr Duration kTurn = 2s;

  nopaxos::MemberList learned_;
  Instant turn_ends_;
  bool is_files_turn_ = false;
  bool file_answers_ = false;
};

}  // namespace tidelock::server
