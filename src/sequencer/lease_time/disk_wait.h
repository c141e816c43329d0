#pragma once

#include <array>

#include "protocol/messages.h"

namespace tidelock::nopaxos {

// Tells a wait for slow disks from an outage. A replica that is in a view keeps voting while a slot
// is uncommitted, or says that its disk has yet to take the slot. One with no leader does neither.
class DiskWait {
 public:
  explicit DiskWait(Duration fresh_for) : fresh_for_(fresh_for) {}

  void note(ReplicaIndex from, const Votes& votes, Instant now) {
    if (votes.view < view_ || votes.view.leader >= kMaxReplicas) return;
    if (votes.view > view_) reports_ = {};
    view_ = votes.view;
    reports_[from] = {now + fresh_for_, votes.awaits_disk()};
  }

  // Whether a quorum is at work, and would have voted but for some of its disks.
  [[nodiscard]] bool holds_up_commits(const Membership& group, Instant now) const {
    ReplicaSet working{};
    ReplicaSet prompt{};
    for (std::size_t i = 0; i < kMaxReplicas; ++i) {
      working[i] = now < reports_[i].fresh_until;
      prompt[i] = working[i] && !reports_[i].awaits_disk;
    }
    const auto is_quorum = [&](const ReplicaSet& set) {
      return set[view_.leader] && group.is_majority(set);
    };
    return working != prompt && is_quorum(working) && !is_quorum(prompt);
  }

 private:
  struct Report {
    Instant fresh_until = Instant::min();
    bool awaits_disk = false;
  };

  Duration fresh_for_;
  View view_;
  std::array<Report, kMaxReplicas> reports_{};
};

}  // namespace tidelock::nopaxos
