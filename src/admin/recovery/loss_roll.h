// Whom `accept-loss` must account for, and with which members the cluster goes on.
//
// A replica replays a damaged disk only up to the damage, so a later change of the members is in no
// report and no gossip. See journal/bugs/a-loss-stopped-at-the-hole.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/operator.h"

namespace tidelock::server {

// For ReadMembers or ReadMembersBeyondDamage. Throws Error if the replica does not answer.
[[nodiscard]] nopaxos::MemberList ask_members_of(Operator& admin, std::uint8_t replica,
                                                 const Order& question);

// Such a replica also reports what it can read beyond the damage.
[[nodiscard]] bool may_be_damaged(const ReplicaReport& report);

// The newest list that these replicas can read beyond their damage, if it is newer than `than`.
// Throws Error if one does not answer.
[[nodiscard]] std::optional<nopaxos::MemberList> members_beyond_damage(
    Operator& admin, const std::vector<std::uint8_t>& replicas, nopaxos::MembersVersion than);

class LossRoll {
 public:
  // `file` has the members that the running servers know.
  explicit LossRoll(const config::Config& file) : file_(file), everyone_(file), latest_(file) {}

  // The cluster will go on with `later`. Those that it removes stay on the roll: they may have the
  // only disk, or serve elsewhere.
  void take(const nopaxos::MemberList& later);

  [[nodiscard]] const std::optional<nopaxos::MemberList>& later() const { return later_; }
  [[nodiscard]] const config::Config& everyone() const { return everyone_; }
  [[nodiscard]] const config::Config& latest() const { return latest_; }  // With later().
  // Whether that server has the file's members, the later ones, or those of a change in between.
  [[nodiscard]] bool agrees_with(const PeersReport& server) const;
  // What later() changes, as in "replica 3".
  [[nodiscard]] std::vector<std::string> added() const;
  [[nodiscard]] std::vector<std::string> removed() const;

 private:
  config::Config file_;
  config::Config everyone_;
  config::Config latest_;
  std::optional<nopaxos::MemberList> later_;
};

}  // namespace tidelock::server
