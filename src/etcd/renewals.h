#pragma once

#include <memory>
#include <vector>

#include "etcd/call.h"
#include "etcd/cluster.h"

namespace tidelock::etcd {

// The keep-alives of all streams. One batch is out at a time, so each stream's answers keep their
// order. A keep-alive is answered only once its renewal is committed.
class Renewals {
 public:
  explicit Renewals(Cluster& cluster) : cluster_(cluster) {}

  // A null request finishes the call, after its earlier ones.
  void add(CallPointer call, std::shared_ptr<const pb::LeaseId> request);

 private:
  struct Waiting {
    CallPointer call;
    std::shared_ptr<const pb::LeaseId> request;
  };

  void send_batch();
  void answer(const leases::AnchorsRenewed& renewed, const Status* failure);

  Cluster& cluster_;
  std::vector<Waiting> out_;
  std::vector<Waiting> next_;
};

}  // namespace tidelock::etcd
