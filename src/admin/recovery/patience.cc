#include "admin/recovery/patience.h"

namespace tidelock::server {

bool Patience::note_work(std::size_t replica, std::uint64_t work) {
  std::optional<std::uint64_t>& most = work_.at(replica);
  const bool has_risen = most && work > *most;
  if (!most || has_risen) most = work;
  if (has_risen) renew();
  return has_risen;
}

bool Patience::note_work(const ClusterStatus& status) {
  bool has_risen = false;
  for (std::size_t index = 0; index < status.replicas.size(); ++index) {
    if (status.replicas[index]) has_risen |= note_work(index, status.replicas[index]->work);
  }
  return has_risen;
}

ClusterStatus await_patiently(Operator& admin, const Operator::Wanted& wanted, Duration timeout,
                              const std::function<void()>& on_work) {
  constexpr Duration kNoLimit = 24h * 365;
  Patience patience(timeout);
  const auto is_over = [&](const ClusterStatus& status) {
    if (patience.note_work(status)) on_work();
    return wanted(status) || patience.is_over();
  };
  return admin.await(is_over, kNoLimit);
}

}  // namespace tidelock::server
