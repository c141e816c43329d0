#pragma once

#include <map>
#include <vector>

#include "sim/cluster.h"

namespace tidelock::sim {

// Watches P8 from a client's side. Five times a second a holder takes a lease and never renews it,
// and another client waits for that lease. If anything stops lease time, the waiter's grant is
// late.
class DeadHolders {
 public:
  struct Handover {
    TrueTime taken_at;
    TrueTime passed_at;
    Duration delay;
  };

  explicit DeadHolders(Cluster& cluster);
  DeadHolders(const DeadHolders&) = delete;

  void stop() { stopped_ = true; }
  [[nodiscard]] bool all_passed_on() const { return awaited_.empty(); }
  // The most by which a grant followed the deadline. One that is still awaited counts until now.
  [[nodiscard]] Duration longest_delay() const;
  [[nodiscard]] const std::vector<Handover>& handovers() const { return handovers_; }

 private:
  void take_next();
  void await(const Bytes& name);

  World& world_;
  ClientHost& holder_;
  std::vector<ClientHost*> waiters_;
  std::map<Bytes, TrueTime> awaited_;  // The deadlines of those whose waiter is in the wait queue.
  std::vector<Handover> handovers_;
  std::uint64_t names_ = 0;
  bool stopped_ = false;
};

}  // namespace tidelock::sim
