// How a ClusterConfig gets into the log. The sequencer owns the slots of a running view, so the
// leader renews its view and ends the new view's starting log with the entry. A replica that cannot
// decode the entry cannot install that view, and so never votes for it or for anything after it.
//
// The same entry lifts an old cluster. A candidate that has adopted a log below the oldest served
// version appends it unasked, and no replica votes in a view that lacks it. So the election decides
// which of the old entries count, and nothing new is committed before the lift is.
#include <algorithm>
#include <utility>

#include "nopaxos/replica/replica.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {

std::optional<ConfigRefusal> Replica::reconfigure(const ClusterConfig& next, Instant now) {
  using enum ConfigRefusal;
  set_time(now);
  const ClusterConfig& present = config();
  if (candidacy_ && proposal_ && proposal_->view == log_store_.view()) return kUnderWay;
  if (!leader_) return kNotLeader;
  if (!config_settled()) return kUnderWay;
  if (next.number != present.number.next()) return kStale;
  if (next.version < present.version || next.version > kLatestVersion ||
      wire::encode(next).size() > kMaxConfigBytes) {
    return kUnsupported;
  }
  if (!log_store_.may_vote() || !leader_->may_renew()) return kNoMajority;
  if (const std::optional objection = objection_to(next.members)) return objection;
  context_.events.count(Event::kViewRenewed);
  stand(leader_->next_view_number(), {}, Reason::kReconfigured);
  proposal_ = {log_store_.view(), next};
  return std::nullopt;
}

const ClusterConfig& Replica::committed_config() const {
  return log_store_.log().config_at(log_store_.sync_point());
}

bool Replica::config_settled() const {
  const Log& log = log_store_.log();
  return !log.needs_lift() && log_store_.sync_point() >= log.config_slot() &&
         !log.holds_version_1_state();
}

// The adopted log may be another leader's, with a change that the proposal knows nothing of.
void Replica::append_config(StartView& start, const View& follows, bool founded) {
  std::optional<Proposal> proposal = std::exchange(proposal_, std::nullopt);
  // A restore and an accepted loss begin with a snapshot, which has their wait and their keys.
  const bool is_unborn = birth() == Digest{} && !snapshots_.latest();
  if (is_unborn && !founded && unfounded_start_) {
    log_store_.append(ClusterConfig{.version = first_config_.version,
                                    .number = config().number.next(),
                                    .limits = unfounded_start_->limits});
    log_store_.append(unfounded_start_->batch);
  } else if (log_store_.log().end() == Slot{}) {
    log_store_.append(first_config_);
  } else if (log_store_.log().needs_lift()) {
    log_store_.append(lifted_config());
  } else if (proposal && proposal->view == log_store_.view() &&
             proposal->config.number == config().number.next() &&
             prepare_change(proposal->config.members, start, follows)) {
    log_store_.append(proposal->config);
  }
}

ClusterConfig Replica::lifted_config() const {
  ClusterConfig next = config().version == kVersion1 ? after_version_1_ : config();
  next.version = kOldestServedVersion;
  next.number = config().number.next();
  return next;
}

// A candidate of release 0.2.0 lets lost disks excuse unproven ones, so it must get no promise. No
// release that serves version 1 sends echoes while it does.
bool Replica::may_serve_version_1(ReplicaIndex peer) const {
  return config().version == kVersion1 && log_store_.log().end() != Slot{} && !echoing_[peer];
}

}  // namespace tidelock::nopaxos
