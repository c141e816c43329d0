#include "sim/accepted_loss.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

constexpr leases::Millis kLongestTtl = 2s;  // Of the leases in which any client believes.
constexpr leases::Millis kWait = leases::outlasting(kLongestTtl);
constexpr client::Settings kPatient{.retry_for = 1h};
constexpr Duration kOrdersExpire = 11s;

bool leads(const ReplicaHost& replica) {
  return replica.up() && replica.status().phase == ReplicaStatus::Phase::kLeading;
}

class CarelessOperator {
 public:
  explicit CarelessOperator(Cluster& cluster)
      : cluster_(cluster), random_(cluster.world().random), heir_(cluster.add_client(kPatient)) {}

  // Crashes every replica, and starts a majority or more, of which too few have their own disks.
  void lose_the_quorum() {
    const Group group = cluster_.world().plan.settings.group;
    std::vector<ReplicaHost*> running;
    for (ReplicaHost& replica : cluster_.replicas()) {
      random_.chance(0.2) ? replica.cut_power() : replica.crash();
      running.push_back(&replica);
    }
    random_.shuffle(running);
    running.resize(group.majority() + random_.below(group.tolerated_failures() + 1));
    for (ReplicaHost* replica : std::span(running).subspan(random_.below(group.majority()))) {
      if (random_.chance(0.7)) {
        replica->change_machine();
        stand_ins_.push_back(replica);
      }
      replica->wipe();
    }
    for (ReplicaHost* replica : running) replica->start();
  }

  void blunder() {
    ReplicaHost& replica = random_.pick(cluster_.replicas());
    switch (random_.below(7)) {
      case 0:
        return replica.start();
      case 1:
        return restart(replica);
      case 2:
        return put_disks_back();
      case 3:
        if (!attempts_.empty()) try_to_accept(random_.pick(attempts_));
        return;
      case 4: {
        // The next session moves the date of its history past that of any earlier attempt.
        SequencerHost& sequencer = random_.pick(cluster_.sequencers());
        sequencer.crash();
        return sequencer.start();
      }
      default:
        return try_to_accept(attempts_.emplace_back(cluster_, kWait));
    }
  }

  // The heir asks for the contested lease all the while.
  void wait(Duration time) {
    for (const TrueTime end = cluster_.world().now() + time; cluster_.world().now() < end;) {
      if (!call_ || (call_->ended() && !call_->granted())) ask();
      cluster_.run_for(std::min<Duration>(20ms, end - cluster_.world().now()));
    }
  }

  // What the runbook says.
  void take_care() {
    cluster_.heal();
    const auto has_leader = [&] { return std::ranges::any_of(cluster_.replicas(), leads); };
    const auto is_entering = [](const ReplicaHost& it) { return it.status().entering != Slot{}; };
    cluster_.eventually(
        "abandoned orders expire",
        [&] { return std::ranges::none_of(cluster_.replicas(), is_entering); },
        kOrdersExpire + kProgressBound);
    wait(1s);  // A leader that has lost its quorum steps down.
    for (int look = 0; look < 100 && !has_leader(); ++look) wait(20ms);
    if (!has_leader()) LossAttempt(cluster_, kWait).finish();

    ask();
    cluster_.eventually("the contested lease is granted or held", [&] {
      if (call_->granted() || (call_->ended() && call_->as<leases::Busy>())) return true;
      if (call_->ended()) ask();
      return false;
    });
    const Slot history = cluster_.world().invariants.newest_committed().origin;
    for (ReplicaHost& replica : cluster_.replicas()) {
      const ReplicaStatus status = replica.status();
      if (status.hard_state.origin == history || status.session.resumed.value < history.value)
        continue;
      replica.wipe();
      replica.start();
    }
  }

 private:
  void restart(ReplicaHost& replica) {
    random_.chance(0.3) ? replica.cut_power() : replica.crash();
    if (random_.chance(0.7)) replica.start();
  }

  void try_to_accept(const LossAttempt& attempt) {
    const double share = random_.one_of({0.5, 1.0, 1.0, 1.0});
    for (ReplicaHost& replica : cluster_.replicas()) {
      if (random_.chance(share)) attempt.order(replica);
    }
    wait(random_.spread(100us, 100ms));
    if (random_.chance(0.2)) return cluster_.world().probes.hit("loss abandoned");
    attempt.begin();
    if (random_.chance(0.5)) return;
    wait(random_.spread(100us, 100ms));
    for (ReplicaHost& replica : cluster_.replicas()) {
      if (random_.chance(0.4)) restart(replica);
    }
  }

  // Once a new history has had a view, this could start the old one beside it, which
  // docs/guarantees.md forbids.
  void put_disks_back() {
    const ViewNumber newest = cluster_.world().invariants.newest_view().number;
    if (!attempts_.empty() && newest.value >= attempts_.front().origin().value) return;
    for (ReplicaHost* replica : std::exchange(stand_ins_, {})) replica->change_machine();
    cluster_.heal();
  }

  void ask() { call_ = heir_.acquire("contested", {.ttl = kLongestTtl, .auto_renew = true}); }

  Cluster& cluster_;
  Random& random_;
  ClientHost& heir_;
  CallPtr call_;
  std::vector<ReplicaHost*> stand_ins_;
  std::deque<LossAttempt> attempts_;
};

}  // namespace

LossAttempt::LossAttempt(Cluster& cluster, leases::Millis wait)
    : cluster_(cluster),
      loss_{.origin = {cluster.world().date().value}},
      limits_(cluster.world().plan.limits) {
  limits_.counts_from = loss_.origin.value;
  limits_.grants_from = wait;
  Slot most_committed;
  for (const ReplicaHost& replica : cluster.replicas()) {
    if (!replica.up() || replica.paused()) continue;
    const ReplicaStatus status = replica.status();
    present_[replica.index()] = status.incarnation;
    if (status.hard_state.sync_point < most_committed) continue;
    most_committed = status.hard_state.sync_point;
    loss_.source = replica.index();
    loss_.generations = status.hard_state.generations;
  }
  for (const auto& [index, incarnation] : present_) {
    loss_.generations[index] = Generation::draw(cluster.world().random.entropy());
  }
}

void LossAttempt::order(ReplicaHost& replica) const {
  const auto addressed = present_.find(replica.index());
  if (!replica.up() || addressed == present_.end()) return;
  if (replica.status().incarnation == addressed->second) replica.accept_loss(loss_);
}

void LossAttempt::order_all() const {
  for (ReplicaHost& replica : cluster_.replicas()) order(replica);
}

void LossAttempt::begin() const {
  const auto is_ready = [&](const auto& addressed) {
    const ReplicaHost& replica = cluster_.replicas()[addressed.first];
    return replica.up() && replica.status().entering == origin();
  };
  if (present_.size() < cluster_.world().plan.settings.group.majority()) return;
  if (std::ranges::all_of(present_, is_ready)) source().begin_history(limits_);
}

void LossAttempt::finish() const {
  cluster_.eventually("the new history has a leader", [&] {
    order_all();
    begin();
    return std::ranges::any_of(cluster_.replicas(), [&](const ReplicaHost& replica) {
      return leads(replica) && replica.status().hard_state.origin == origin();
    });
  });
}

void accepted_loss(Cluster& cluster) {
  Random& random = cluster.world().random;

  // The disks that survive may know neither of the last session nor of the lease.
  const Group group = cluster.world().plan.settings.group;
  for (std::size_t laggards = random.below(group.majority()); laggards > 0; --laggards) {
    random.pick(cluster.replicas()).crash();
  }
  if (random.chance(0.5)) {
    SequencerHost& sequencer = cluster.sequencer();
    sequencer.crash();
    sequencer.start();
  }
  ClientHost& holder = cluster.add_client(kPatient);
  cluster.await(holder.acquire("contested", {.ttl = kLongestTtl, .auto_renew = true}));

  CarelessOperator careless(cluster);
  careless.lose_the_quorum();
  for (std::size_t blunders = random.below(8); blunders > 0; --blunders) {
    careless.wait(random.spread(1ms, 3s));
    careless.blunder();
  }
  careless.take_care();
}

}  // namespace tidelock::sim
