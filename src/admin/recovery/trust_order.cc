#include "admin/recovery/trust_order.h"

#include "admin/recovery/patience.h"

namespace tidelock::server {

bool order_trust(Operator& admin, const ClusterStatus& status, Duration timeout) {
  const TrustDisks order{status.unproven_disks()};
  const auto resumed = [&](const ClusterStatus& now) {
    if (now.majority_in_view()) return true;
    for (std::size_t index = 0; index < now.replicas.size(); ++index) {
      if (now.replicas[index]) admin.order(nopaxos::replica_node(index), order);
    }
    return false;
  };
  return await_patiently(admin, resumed, timeout).majority_in_view();
}

}  // namespace tidelock::server
