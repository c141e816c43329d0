// How the group gains and loses replicas. spec/members.pml is the model, and docs/members.md has
// the rules. A view has one membership: the latest in its starting log, whether saved or not.
#include <tuple>
#include <utility>

#include "nopaxos/replica/replica.h"

namespace tidelock::nopaxos {
namespace {

// The voter that a spare, which is still a learner, has come to replace. It may be gone already.
std::optional<ReplicaIndex> outgoing_voter(const ClusterConfig& config) {
  const std::optional<ReplicaIndex> learner = config.members.group.learner();
  if (!learner || config.version < kVersion3) return std::nullopt;
  return marked_in(config.members.replicas[*learner]);
}

MemberList without_voter(MemberList list, ReplicaIndex place) {
  list.group.voters[place] = false;
  list.replicas[place] = {++list.group.version};
  return list;
}

MemberList with_learner_promoted(MemberList list, ReplicaIndex place) {
  list.group.learners[place] = false;
  list.group.voters[place] = true;
  ++list.group.version;
  return list;
}

}  // namespace

NewsRank Replica::rank_of_saved_members() const {
  const Session& saved = ledger_.log().prefix(ledger_.sync_point()).session;
  return {origin(), saved.resumed, saved_config().members.version()};
}

void Replica::hear_of(const Membership& saved) {
  // An accepted loss may have undone what an earlier history saved.
  if (saved.version.value < origin().value) return;
  if (saved.has_changed() && saved.version >= context_.heard_of.version) context_.heard_of = saved;
}

void Replica::observe_group() {
  const Membership group = config().members.group_or(context_.settings.group);
  hear_of(saved_config().members.group);
  if (leader_ || std::exchange(context_.group, group) == group) return;
  context_.detector.observe_group(group);
}

// Saved entries can be fetched without their view, and so without the generations that tell a new
// member from the removed machine in its place. Such a log is never the best of a true quorum.
Membership Replica::promised_group() const {
  const View& made_in = config().members.made_in;
  const bool of_earlier_history = made_in.number.value < origin().value;
  const Membership group = config().members.group_or(context_.settings.group);
  if (ledger_.standing().last_normal >= made_in || of_earlier_history) return group;
  return {.learners = group.voters, .version = group.version};
}

std::optional<ConfigRefusal> Replica::objection_to(const MemberList& next) const {
  using enum ConfigRefusal;
  if (next == config().members) return std::nullopt;
  const Membership& present = context_.group;
  const std::optional<ReplicaIndex> outgoing = outgoing_voter(config());
  const bool makes_room = outgoing && next == without_voter(config().members, *outgoing);
  if (config().version == kVersion1 || next.version() <= present.version ||
      !is_one_step(present, next.group) || next.group.size() + makes_room < kMinReplicas ||
      !next.group.voters[context_.self]) {
    return kUnsupported;
  }
  // Otherwise an earlier view's unsaved change could still win, with a majority apart from ours.
  if (!leader_->upheld()) return kUnderWay;
  if (present.learner() && next.group.learner() && !makes_room) return kUnderWay;
  if (!next.group.is_majority(leader_->caught_up())) return kNoMajority;
  return std::nullopt;
}

// A replacement never raises the majority beside a dead voter, or the spare's death would stop the
// group. So that voter leaves first, once the spare has caught up. The promotion then leaves the
// majority as it is, and need not wait for the spare again.
void Replica::promote_learner() {
  const Membership& group = context_.group;
  const std::optional<ReplicaIndex> learner = group.learner();
  if (!learner || !leader_->has_served_a_while()) return;
  const ReplicaSet caught_up = leader_->caught_up();
  const std::optional<ReplicaIndex> outgoing = outgoing_voter(config());
  const bool raises_majority = group.size() % 2 == 1;
  const bool has_made_room = outgoing && !group.voters[*outgoing] && !raises_majority;
  if (!caught_up[*learner] && !has_made_room) return;
  ClusterConfig next = config();
  ++next.number;
  next.members = raises_majority && outgoing && group.voters[*outgoing] && !caught_up[*outgoing]
                     ? without_voter(next.members, *outgoing)
                     : with_learner_promoted(next.members, *learner);
  std::ignore = reconfigure(next, context_.real_time);  // A later turn tries again.
}

// Returns whether the view that is about to start may end its log with `next`. It must directly
// follow the upheld view in which the change was judged, and verify no disk, since witnesses and
// newcomers are counted in one membership.
bool Replica::prepare_change(MemberList& next, StartView& start, const View& follows) const {
  const MemberList& present = config().members;
  if (next == present) return true;
  if (follows != ledger_.standing().last_normal || start.roster != Roster{}) return false;
  next.made_in = start.view;
  const std::optional<ReplicaIndex> learner = next.group.learner();
  // No disk has this generation, so the place's former holder is as good as empty.
  if (learner && learner != present.group.learner()) {
    start.generations[*learner] = Generation::draw(context_.entropy);
  }
  return true;
}

}  // namespace tidelock::nopaxos
