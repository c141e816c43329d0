#include "sim/fleet/dead_holders.h"

namespace tidelock::sim {
namespace {

constexpr Duration kInterval = 200ms;
constexpr leases::Millis kTtl = 2s;
constexpr std::size_t kWaiters = 8;  // So that they use several frontends.
constexpr client::Settings kPatientHolder{.retry_for = 1h};

}  // namespace

DeadHolders::DeadHolders(Cluster& cluster)
    : world_(cluster.world()), holder_(cluster.add_client(kPatientHolder)) {
  while (waiters_.size() < kWaiters) waiters_.push_back(&cluster.add_client(kPatientHolder));
  take_next();
}

void DeadHolders::take_next() {
  if (stopped_) return;
  world_.timeline.after(kInterval, [this] { take_next(); });
  if (holder_.open_calls() > 0) return;
  const Bytes name = fmt::format("dead/{}", ++names_);
  holder_.write(leases::Acquire{name, {}, {.ttl = kTtl}})->on_end = [this, name](const Call& call) {
    require(call.as<leases::Granted>(), "a free name is granted", name);
    await(name);
  };
}

// In an overload the waiter may get into the wait queue only after the deadline.
void DeadHolders::await(const Bytes& name) {
  const CallPtr wait = world_.random.pick(waiters_)->acquire(name, {.ttl = 1h, .wait = 1h});
  wait->on_queued = [this, name, deadline = world_.now() + kTtl] {
    awaited_[name] = std::max(deadline, world_.now());
  };
  wait->on_end = [this, name, taken_at = world_.now()](const Call& call) {
    require(call.granted(), "a dead holder's lease reaches its waiter", name);
    const auto due = awaited_.extract(name);
    if (due) handovers_.push_back({taken_at, world_.now(), world_.now() - due.mapped()});
  };
}

Duration DeadHolders::longest_delay() const {
  Duration longest{};
  for (const Handover& handover : handovers_) longest = std::max(longest, handover.delay);
  for (const auto& [name, deadline] : awaited_)
    longest = std::max(longest, world_.now() - deadline);
  return longest;
}

}  // namespace tidelock::sim
