#pragma once

#include <map>
#include <vector>

#include "sim/client_host.h"

namespace tidelock::sim {

// The part of the workload that uses records. It judges each whole call by the ledger, which the
// invariants keep from the committed log.
class RecordUsers {
 public:
  RecordUsers(World& world, ClientHost& admin);

  void act(ClientHost& client, const std::optional<leases::Condition>& condition);

 private:
  void set_up();
  void commit(ClientHost& client, const std::optional<leases::Condition>& condition);
  void use_anchors(ClientHost& client);
  void list(ClientHost& client);
  void watch(ClientHost& client);
  void judge_read(const client::RecordList& list, const client::Reply* failure,
                  const std::function<std::vector<leases::Record>()>& expected);
  leases::AnchorId any_anchor();
  Bytes any_key();
  leases::KeyRange any_range();

  World& world_;
  Random& random_;
  ClientHost& admin_;
  leases::SpaceQuota quota_;
  bool has_space_ = false;
  bool has_right_ = false;
  std::uint64_t commits_ = 0;
  leases::RecordRevision newest_;                  // That any call has reported.
  std::vector<leases::RecordRevision> revisions_;  // Likewise.
  std::map<Bytes, leases::RecordRevision> seen_;   // Of each key. It may be stale.
  leases::RecordRevision watched_;
};

}  // namespace tidelock::sim
