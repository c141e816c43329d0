#pragma once

#include "config/members.h"
#include "protocol/messages.h"
#include "server/member.h"

namespace tidelock::server {

// The latest member list that a server knows to be committed. Replicas read it in their logs, and
// replicas and sequencers keep telling it to their peers. So every server learns the addresses of
// new members, whatever its file says, and a removed server learns that it should stop.
//
// No quorum is counted by this list. Nothing is sent until the members first change.
class MemberGossip {
 public:
  explicit MemberGossip(const config::Config& file) : file_(file) { forget(); }

  // Goes back to the file's list.
  void forget() {
    news_ = {};
    from_log_ = false;
    if (file_.members_version != nopaxos::MembersVersion{}) news_.members = list_members(file_);
  }

  // Returns whether the list was news.
  bool learn(const nopaxos::NewsRank& rank, const nopaxos::MemberList& list) {
    if (from_log_ ? !rank.supersedes(news_.rank()) : rank.version < file_.members_version) {
      return false;
    }
    const bool is_news = !from_log_ || rank.origin != news_.origin || list != news_.members;
    news_ = {rank.origin, rank.resumed, list};
    from_log_ = true;
    return is_news;
  }

  [[nodiscard]] const nopaxos::MemberNews& news() const { return news_; }
  [[nodiscard]] bool has_news() const { return from_log_ && news_.members.group.has_changed(); }
  [[nodiscard]] bool is_due(Instant now) {
    if (!has_news() || (now < tell_at_ && told_ == news_.members.version())) return false;
    tell_at_ = now + kInterval;
    told_ = news_.members.version();
    return true;
  }

  // Whether `present` has no such server as the file gave this process. A server whose file is
  // outdated goes on if its place was refilled at its own address.
  [[nodiscard]] bool has_removed(Member self, const config::Config& present) const {
    return !exists(self, present) || (id_of(self, present) != id_of(self, file_) &&
                                      address_of(self, present) != address_of(self, file_));
  }

 private:
  static constexpr Duration kInterval = 100ms;

  const config::Config& file_;
  nopaxos::MemberNews news_;
  bool from_log_ = false;  // Otherwise it is only the file's, which is not passed on.
  nopaxos::MembersVersion told_;
  Instant tell_at_;
};

}  // namespace tidelock::server
