#include "nopaxos/views/candidacy.h"

#include <algorithm>
#include <tuple>

namespace tidelock::nopaxos {
namespace {

// Followers learn a view's no-ops in order. So a log with a later no-op equals the leader's up to
// that no-op, and a log that lacks it cannot have helped to save anything beyond.
auto rank(const DoViewChange& promise) {
  return std::tuple(promise.last_normal, promise.log.last_noop, promise.log.mark.slot);
}

}  // namespace

Trust trust_in(const DoViewChange& promise, ReplicaIndex from, const Generations& present) {
  const bool replaced = promise.generations[from] < present[from] && !promise.pardoned;
  return replaced ? Trust::kLost : promise.trust;
}

Candidacy::Candidacy(Context& context, const View& view, const Roster& heard,
                     const Roster& newcomers)
    : context_(context),
      view_(view),
      heard_(heard),
      began_at_(context.now()),
      newcomers_(newcomers) {}

void Candidacy::record(ReplicaIndex from, const DoViewChange& promise) {
  if (promise.view != view_ || start_) return;
  std::optional<Promiser>& known = promisers_[from];
  if (known && known->promise.incarnation == promise.incarnation) {
    if (promise.round >= known->promise.round) known->promise = promise;
    return;
  }
  if (known) context_.events.count(Event::kPromiserRestarted);
  known = {promise, round_};
}

bool Candidacy::waits_for_disks() const {
  std::size_t promised = 0;
  std::size_t syncing = 0;
  for (ReplicaIndex from = 0; from < kMaxReplicas; ++from) {
    const Duration silence = context_.now() - syncing_at_[from];
    if (promisers_[from]) {
      ++promised;
    } else if (from == context_.self || silence < context_.settings.failure_timeout) {
      ++syncing;
    }
  }
  const std::size_t majority = context_.settings.group.majority();
  return promised < majority && promised + syncing >= majority;
}

bool Candidacy::confirmed(const Promiser& promiser) const {
  return promiser.first_heard_in < round_ && promiser.promise.round == round_;
}

TrustCount Candidacy::tally(const Generations& present, auto counts) const {
  TrustCount tally;
  for (ReplicaIndex from = 0; from < kMaxReplicas; ++from) {
    const std::optional<Promiser>& promiser = promisers_[from];
    if (promiser && counts(*promiser)) tally.add(trust_in(promiser->promise, from, present));
  }
  return tally;
}

std::optional<Candidacy::Choice> Candidacy::advance(const DoViewChange& own_log) {
  const Group group = context_.settings.group;
  const Choice best = best_log(own_log);
  const Generations& present = best.promise.generations;
  const TrustCount sure =
      tally(present, [&](const Promiser& promiser) { return confirmed(promiser); });
  if (!start_ && sure.is_quorum(group)) {
    decide(best.promise, own_log);
    if (sure.needs_unproven(group)) context_.events.count(Event::kViewFromUnverified);
    return best;
  }
  bool ask = context_.agenda.every(context_.settings.heartbeat_interval / 4, ask_at_);
  if (!start_ && needs_new_round(present, ask)) {
    ++round_;
    roster_ = heard_;
    ask = true;
    context_.agenda.continue_at_once();  // To answer the new round ourselves.
  }
  if (ask) context_.broadcast(question());
  return std::nullopt;
}

// A round counts only those who promised before it began. Latecomers are worth a new one if they
// complete a quorum, or if those who came in time have stopped answering.
bool Candidacy::needs_new_round(const Generations& present, bool overdue) const {
  const Group group = context_.settings.group;
  const auto in_time = [&](const Promiser& promiser) { return promiser.first_heard_in < round_; };
  const bool latecomers = std::ranges::any_of(
      promisers_, [&](const auto& promiser) { return promiser && !in_time(*promiser); });
  return latecomers && tally(present, [](const Promiser&) { return true; }).is_quorum(group) &&
         (overdue || !tally(present, in_time).is_quorum(group));
}

Candidacy::Choice Candidacy::best_log(const DoViewChange& own_log) const {
  Choice best{context_.self, own_log};
  context_.for_each_peer([&](ReplicaIndex peer) {
    const std::optional<Promiser>& promiser = promisers_[peer];
    if (promiser && confirmed(*promiser) && rank(promiser->promise) > rank(best.promise)) {
      best = {peer, promiser->promise};
    }
  });
  return best;
}

void Candidacy::decide(const DoViewChange& best, const DoViewChange& own_log) {
  start_ = {.view = view_, .roster = roster_, .generations = best.generations};
  // If another view has come between, it may have admitted these, or their successors.
  if (best.last_normal != own_log.last_normal) return;
  context_.for_each_peer([&](ReplicaIndex peer) {
    if (newcomers_[peer] == Incarnation{}) return;
    // The newcomer is gone if another answers in its place, which may be a verified former machine.
    const std::optional<Promiser>& promiser = promisers_[peer];
    if (promiser && promiser->promise.incarnation != newcomers_[peer]) return;
    start_->newcomers[peer] = newcomers_[peer];
    ++start_->generations[peer];
  });
}

}  // namespace tidelock::nopaxos
