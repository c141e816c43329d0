#include "bench/run/saboteur.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "base/error.h"
#include "net/clock.h"

namespace tidelock::bench {
namespace {

using server::Member;

constexpr Duration kSlowSync = 200ms;
constexpr std::uint32_t kThrottledBytesPerSecond = 5 << 20;

bool kills(Action action) {
  return action == Action::kKill || action == Action::kWipe || action == Action::kRollback;
}

}  // namespace

Saboteur::Saboteur(server::LocalCluster& cluster, const Workload& workload, Instant start)
    : cluster_(cluster), start_(start), voting_(cluster.config().replicas.size(), true) {
  for (const Fault& fault : workload.faults) {
    planned_.push_back(&fault);
    if (fault.action == Action::kRollback) back_up_at_ = start - workload.warmup * 3 / 4;
  }
  std::ranges::stable_sort(planned_, {}, &Fault::at);
}

void Saboteur::observe(const server::ClusterStatus& status) {
  if (status.leader()) leader_ = status.leader();
  if (status.active_sequencer()) sequencer_ = status.active_sequencer();
  for (std::size_t i = 0; i < voting_.size(); ++i) {
    const Member replica = server::replica_member(i);
    if (status.replicas[i]) voting_[i] = status.replicas[i]->status.voting;
    if (cluster_.pid(replica) == 0 && !afflicted(replica)) {
      throw Error("{} has died, though no fault struck it: {}", replica.name(),
                  cluster_.last_words(replica));
    }
  }
  std::erase_if(returns_, [&](Return& each) { return has_returned(each, status); });
}

// One that has just woken still believes that it votes, so it must also have caught up.
bool Saboteur::has_returned(Return& which, const server::ClusterStatus& status) {
  if (!status.leader()) return false;
  const nopaxos::Slot end = status.replicas[*status.leader()]->status.end;
  which.goal = std::min(which.goal.value_or(end), end);
  if (!status.votes(which.replica) ||
      status.replicas[which.replica]->status.durable < *which.goal) {
    return false;
  }
  Strike& strike = which.blow->strike;
  strike.catch_up = net::now() - start_ - *strike.undone;
  return true;
}

Instant Saboteur::undo_at(const Blow& blow) const {
  const bool pending = blow.fault->length && !blow.strike.undone;
  return pending ? start_ + blow.strike.at + *blow.fault->length : kNever;
}

Instant Saboteur::next_step() const {
  Instant next = std::min(back_up_at_, planned_.empty() ? kNever : start_ + planned_.front()->at);
  for (const Blow& blow : blows_) next = std::min(next, undo_at(blow));
  return next;
}

void Saboteur::act() {
  if (back_up_at_ <= net::now()) {
    for (std::size_t replica = 0; replica < voting_.size(); ++replica) cluster_.back_up(replica);
    back_up_at_ = kNever;
  }
  for (Blow& blow : blows_) {
    if (undo_at(blow) <= net::now()) undo(blow);
  }
  // Waiting for a process to be gone takes a while, so all that are due are struck first.
  const std::size_t earlier = blows_.size();
  while (!planned_.empty() && start_ + planned_.front()->at <= net::now() &&
         strike(*planned_.front())) {
    planned_.pop_front();
  }
  for (std::size_t i = earlier; i < blows_.size(); ++i) clear_away(blows_[i]);
}

bool Saboteur::afflicted(Member member) const {
  return std::ranges::any_of(blows_, [&](const Blow& blow) {
    return !blow.strike.undone && std::ranges::count(blow.victims, member) > 0;
  });
}

Saboteur::Members Saboteur::choose(const Target& target, const Members& taken) const {
  using enum Target::Kind;
  const std::size_t replicas = voting_.size();
  Members chosen = target.servers;
  if (target.kind == kSequencer && sequencer_) chosen = {server::sequencer_member(*sequencer_)};
  if (target.kind == kController) chosen = {server::controller_member(0)};
  if (target.kind == kLeader && leader_) chosen = {server::replica_member(*leader_)};
  for (std::size_t i = 0; target.kind == kAllReplicas && i < replicas; ++i) {
    chosen.push_back(server::replica_member(i));
  }
  for (std::size_t i = 0; target.kind == kAllProxies && i < cluster_.config().proxies.size(); ++i) {
    chosen.push_back(server::proxy_member(i));
  }
  for (std::size_t i = 1; target.kind == kFollower && leader_ && i < replicas; ++i) {
    const Member next = server::replica_member((*leader_ + i) % replicas);
    if (voting_[next.index] && !afflicted(next) && std::ranges::count(taken, next) == 0)
      return {next};
  }
  for (std::size_t i = 0; target.kind == kProxy && i < cluster_.config().proxies.size(); ++i) {
    const Member next = server::proxy_member(i);
    if (!afflicted(next) && std::ranges::count(taken, next) == 0) return {next};
  }
  return chosen;
}

bool Saboteur::strike(const Fault& fault) {
  Blow blow{.fault = &fault, .victims = choose(fault.target, {})};
  if (fault.from) blow.others = choose(*fault.from, blow.victims);
  const bool on_clients = fault.target.kind == Target::Kind::kClients;
  if (!on_clients && (blow.victims.empty() || (fault.from && blow.others.empty()))) return false;

  const Duration at = on_clients ? fault.at : net::now() - start_;
  std::vector<std::string> names;
  for (const Member victim : blow.victims) {
    inflict(blow, victim, true);
    names.push_back(victim.name());
  }
  for (const Member other : blow.others) names.push_back(other.name());
  blow.strike = {fault.label(), on_clients ? "clients" : fmt::to_string(fmt::join(names, ", ")),
                 at};
  blows_.push_back(std::move(blow));
  return true;
}

void Saboteur::inflict(const Blow& blow, Member victim, bool on) {
  switch (blow.fault->action) {
    case Action::kKill:
    case Action::kStop:
    case Action::kWipe:
    case Action::kRollback:
      if (!on) return cluster_.start(victim);
      if (const pid_t pid = cluster_.pid(victim)) {
        ::kill(pid, blow.fault->action == Action::kStop ? SIGTERM : SIGKILL);
      }
      return;
    case Action::kPause:
      return on ? cluster_.pause(victim) : cluster_.resume(victim);
    case Action::kIsolate:
      return cluster_.isolate(victim, on);
    case Action::kDeafen:
      return cluster_.deafen(victim, on);
    case Action::kCut:
      for (const Member other : blow.others) cluster_.cut(victim, other, on);
      return;
    case Action::kSlowDisk:
      return cluster_.delay_syncs(victim.index, on ? kSlowSync : 0ms);
    case Action::kThrottleDisk:
      return cluster_.throttle_disk(victim.index, on ? kThrottledBytesPerSecond : 0);
    case Action::kStarve:
      starvers_.erase(victim);
      if (const pid_t pid = cluster_.pid(victim); on && pid != 0) {
        if (auto process = server::Process::adopt(pid))
          starvers_.emplace(victim, std::move(*process));
      }
      return;
  }
}

void Saboteur::clear_away(const Blow& blow) {
  const Action action = blow.fault->action;
  for (const Member victim : blow.victims) {
    if (kills(action) && victim.role != Member::Role::kSequencer) cluster_.kill(victim);
    if (action == Action::kWipe) cluster_.wipe(victim.index);
    if (action == Action::kRollback) cluster_.roll_back(victim.index);
  }
}

void Saboteur::undo(Blow& blow) {
  blow.strike.undone = net::now() - start_;
  for (const Member victim : blow.victims) {
    inflict(blow, victim, false);
    if (victim.role == Member::Role::kReplica) returns_.push_back({&blow, victim.index});
  }
}

std::vector<Strike> Saboteur::strikes(Instant ended) const {
  std::vector<Strike> strikes;
  for (const Blow& blow : blows_) {
    Strike& strike = strikes.emplace_back(blow.strike);
    if (std::ranges::count(returns_, &blow, &Return::blow) == 0) continue;
    strike.catch_up = ended - start_ - *strike.undone;
    strike.caught_up = false;
  }
  if (!planned_.empty()) {
    throw Error("the fault \"{}\" never found a healthy target", planned_.front()->label());
  }
  return strikes;
}

}  // namespace tidelock::bench
