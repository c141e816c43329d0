// Adds one server to a running cluster, or removes one. See docs/members.md.
#pragma once

#include "admin/changes/reconfiguration.h"
#include "config/proxy_record.h"

namespace tidelock::server {

// Each function returns once the change is committed. They all throw ChangeFailed, or Error for an
// argument that no cluster could take. The leader judges each change again.
class MemberChange {
 public:
  explicit MemberChange(const config::Config& file);

  // A spare names the replica that it `replaces`. See nopaxos::replaced_by().
  Member add_replica(config::Replica replica, std::optional<std::uint8_t> replaces = {});
  Member add_frontend(Member::Role role, config::Sequencer frontend);
  void remove(Member member);
  // Logs the address that the file gives this replica.
  void move_replica(std::uint8_t index);

  // The file's configuration, with the members as they are after the change.
  [[nodiscard]] const config::Config& result() const { return result_; }
  // Whether the added proxy has an index that earlier member lists call removed.
  [[nodiscard]] bool reuses_index() const { return reuses_index_; }

 private:
  [[nodiscard]] std::optional<Member> find(Member::Role role,
                                           const config::Sequencer& frontend) const;
  [[nodiscard]] bool is_taken(Member place) const;
  [[nodiscard]] Member vacancy(Member::Role role, std::size_t places) const;
  void require_no_learner() const;
  void require_zone(const std::string& zone) const;
  [[nodiscard]] std::optional<std::string> objection(const ClusterStatus& status) const;
  void require_no_objection() const;
  void remove_replica(std::uint8_t index);
  void remove_sequencer(std::uint8_t index);
  void remove_proxy(Member proxy);
  [[nodiscard]] bool was_heard_elsewhere(Member proxy);
  void check_result();
  void save();

  const config::Config before_;
  config::Config result_ = before_;
  const config::Config surveyed_;  // `before_`, with the moves and the proxies that it lacks.
  Operator admin_{surveyed_};
  nopaxos::ClusterConfig logged_;
  ClusterStatus status_;
  nopaxos::Membership group_;  // Before the change.
  nopaxos::MemberList next_;   // Its version is the id of a new member.
  config::ProxyRecord proxies_{next_};
  bool reuses_index_ = false;
};

}  // namespace tidelock::server
