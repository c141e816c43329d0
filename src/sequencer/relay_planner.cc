#include "sequencer/relay_planner.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

namespace tidelock::nopaxos {

// It stays busy through a stall, since the backlog that follows needs the link most.
void RelayPlanner::note_stamp(std::size_t bytes, Instant now) {
  if (now - period_began_at_ >= timing_.timeout) {
    period_began_at_ = now;
    copied_bytes_ = 0;
  }
  copied_bytes_ += bytes * commit_tracker_.group().size();
  const std::chrono::duration<double> period = timing_.timeout;
  const double per_second = static_cast<double>(copied_bytes_) / period.count();
  if (per_second > static_cast<double>(settings_.relay_above_bytes_per_second))
    busy_until_ = now + timing_.calm;
}

void RelayPlanner::note_votes(ReplicaIndex from, const Votes& votes, Instant now) {
  if (votes.view.leader >= kMaxReplicas || votes.view < view_) return;
  view_ = votes.view;
  if (votes.first + votes.digests.size() > commit_tracker_.committed()) kept_up_at_[from] = now;
}

bool RelayPlanner::plan(const ReplicaSet& reaches, Instant now) {
  const bool relays =
      replicas_can_relay_ && !settings_.has_ip_multicast && view_ && now < busy_until_;
  const Relays before = std::exchange(relays_, relays ? choose(reaches) : Relays{});
  if (relays_ == before && (relays_ == Relays{} || now < announce_at_)) return false;
  announce_at_ = now + timing_.heartbeat / 2;
  return true;
}

ReplicaSet RelayPlanner::relayed() const {
  ReplicaSet relayed{};
  std::ranges::transform(relays_, relayed.begin(), [](auto relay) { return relay.has_value(); });
  return relayed;
}

Relays RelayPlanner::choose(const ReplicaSet& reaches) const {
  const Membership& group = commit_tracker_.group();
  absl::InlinedVector<ReplicaIndex, kMaxReplicas> followers;
  for (ReplicaIndex place = 0; place < kMaxReplicas; ++place) {
    if (group.has(place) && place != view_->leader) followers.push_back(place);
  }
  // Each change costs some repairs, so a relay keeps its job until it has missed a few commits.
  const Duration lead = timing_.heartbeat + 2 * commit_tracker_.usual_time_to_commit();
  const auto rank = [&](ReplicaIndex place) {
    const bool has_job = relays_ != Relays{} && !relays_[place];
    const bool is_fit = group.voters[place] && kept_up_at_[place] && (has_job || reaches[place]);
    return std::tuple(is_fit, is_fit ? *kept_up_at_[place] + (has_job ? lead : 0s) : Instant{},
                      place);
  };
  std::ranges::sort(followers, std::greater(), rank);
  const std::size_t direct = group.majority() - 1;
  if (direct == 0 || direct >= followers.size() || !std::get<bool>(rank(followers[direct - 1]))) {
    return {};
  }

  // By place, so that the same relays make the same plan.
  std::ranges::sort(followers.begin(), followers.begin() + direct);
  std::ranges::sort(followers.begin() + direct, followers.end());
  Relays relays{};
  for (std::size_t i = direct; i < followers.size(); ++i)
    relays[followers[i]] = followers[i % direct];
  return relays;
}

}  // namespace tidelock::nopaxos
