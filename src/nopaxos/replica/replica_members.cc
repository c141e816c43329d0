// How the group gains and loses replicas. spec/members.pml is the model, and docs/members.md has
// the rules. A view has one membership: the latest in its starting log, whether committed or not.
#include <algorithm>
#include <tuple>
#include <utility>

#include "nopaxos/replica/replica.h"

namespace tidelock::nopaxos {

NewsRank Replica::rank_of_committed_members() const {
  const Session& committed = log_store_.log().prefix(log_store_.sync_point()).session;
  // Tokens may be ahead of the date, and then a session does not raise it.
  const Date least{committed.opened_at > origin() ? origin().next().value : 0};
  return {origin(), std::max(committed.resumed, least), committed_config().members.version()};
}

void Replica::hear_of(const Membership& committed) {
  // An accepted loss may have undone what an earlier history committed.
  if (committed.version.value < origin().value) return;
  if (committed.has_changed() && committed.version >= context_.heard_of.version)
    context_.heard_of = committed;
}

void Replica::observe_group() {
  const Membership group = config().members.group_or(context_.settings.group);
  if (log_store_.sync_point() > origin()) hear_of(committed_config().members.group);
  if (leader_ || std::exchange(context_.group, group) == group) return;
  context_.detector.observe_group(group);
}

// Committed entries can be fetched without their view, and so without the generations that tell a
// new member from the removed machine in its place. Such a log is never the best of a true quorum.
Membership Replica::promised_group() const {
  const View& made_in = config().members.made_in;
  const bool of_earlier_history = made_in.number.value < origin().value;
  const Membership group = config().members.group_or(context_.settings.group);
  if (log_store_.hard_state().last_normal >= made_in || of_earlier_history) return group;
  return {.learners = group.voters, .version = group.version};
}

std::optional<ConfigRefusal> Replica::objection_to(const MemberList& next) const {
  using enum ConfigRefusal;
  if (next == config().members) return std::nullopt;
  const Membership& present = context_.group;
  if (next.version() <= present.version || !is_one_step(present, next.group) ||
      next.group.size() < kMinReplicas || !next.group.voters[context_.self]) {
    return kUnsupported;
  }
  // Release 0.3.0's commands build the list from a file, which would let removed proxies run again.
  if (next.proxy_record().empty() && !config().members.proxy_record().empty()) return kUnsupported;
  // Otherwise an earlier view's uncommitted change could still win, with a majority apart from
  // ours.
  if (!leader_->upheld()) return kUnderWay;
  if (present.learner() && next.group.learner()) return kUnderWay;
  if (!next.group.is_majority(leader_->caught_up())) return kNoMajority;
  return std::nullopt;
}

void Replica::promote_learner() {
  const std::optional<ReplicaIndex> learner = context_.group.learner();
  if (!learner || !leader_->has_served_a_while() || !leader_->caught_up()[*learner]) return;
  ClusterConfig next = config();
  ++next.number;
  Membership& group = next.members.group;
  group.learners[*learner] = false;
  group.voters[*learner] = true;
  ++group.version;
  std::ignore = reconfigure(next, context_.real_time);  // A later turn tries again.
}

// Returns whether the view that is about to start may end its log with `next`. It must directly
// follow the upheld view in which the change was judged, and verify no disk, since witnesses and
// newcomers are counted in one membership.
bool Replica::prepare_change(MemberList& next, StartView& start, const View& follows) const {
  const MemberList& present = config().members;
  if (next == present) return true;
  if (follows != log_store_.hard_state().last_normal || start.roster != Roster{}) return false;
  next.made_in = start.view;
  const std::optional<ReplicaIndex> learner = next.group.learner();
  // No disk has this generation, so the place's former holder is as good as empty.
  if (learner) start.generations[*learner] = Generation::draw(context_.entropy);
  return true;
}

}  // namespace tidelock::nopaxos
