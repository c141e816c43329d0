// A recovery copies states of any size, so no fixed time is enough for it. It gives up only when
// the replicas have stopped making progress.
#pragma once

#include <array>

#include "admin/operator.h"
#include "net/clock.h"

namespace tidelock::server {

class Patience {
 public:
  explicit Patience(Duration lasts) : lasts_(lasts) {}

  void renew() { renewed_at_ = net::now(); }
  // Renews it, and returns true, if that replica's ReplicaReport::work is higher than ever. So one
  // that restarts again and again makes no progress.
  bool note_work(std::size_t replica, std::uint64_t work);
  bool note_work(const ClusterStatus& status);  // Of every replica that answered.
  [[nodiscard]] bool is_over() const { return net::now() - renewed_at_ >= lasts_; }

 private:
  Duration lasts_;
  Instant renewed_at_ = net::now();
  std::array<std::optional<std::uint64_t>, nopaxos::kMaxReplicas> work_{};
};

// As Operator::await(), but the `timeout` begins again with each progress, which calls `on_work`.
ClusterStatus await_patiently(
    Operator& admin, const Operator::Wanted& wanted, Duration timeout,
    const std::function<void()>& on_work = [] {});

}  // namespace tidelock::server
