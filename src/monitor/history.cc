#include "monitor/history.h"

#include <fmt/core.h>

#include <numeric>

namespace tidelock::monitor {
namespace {

using enum Incident::Kind;
using frontend::Latencies;
using nopaxos::Event;
using server::ClusterStatus;

// Visits the reports of each process that answered both surveys. Others' counters do not compare.
void each_pair(const auto& before, const auto& after, auto visit) {
  for (std::size_t i = 0; i < std::min(before.size(), after.size()); ++i) {
    if (!before[i] || !after[i] || before[i]->process.pid != after[i]->process.pid) continue;
    visit(*before[i], *after[i]);
  }
}

// A new process in a container may have the old one's pid.
std::uint64_t growth(std::uint64_t before, std::uint64_t after) {
  return after >= before ? after - before : after;
}

// Supposes that a bucket's calls are spread evenly over it, as Prometheus does.
std::optional<Duration> quantile(const Latencies& latencies, double share) {
  const double all = std::accumulate(latencies.counts.begin(), latencies.counts.end(), 0.0);
  if (all == 0) return std::nullopt;
  double rank = share * all;
  Duration floor{};
  for (std::size_t i = 0; i < Latencies::kBounds.size(); floor = Latencies::kBounds[i++]) {
    const auto here = static_cast<double>(latencies.counts[i]);
    if (rank <= here) return floor + round<Duration>((Latencies::kBounds[i] - floor) * rank / here);
    rank -= here;
  }
  return floor;
}

std::string reason_for(const nopaxos::Changes& changes) {
  return changes.last ? fmt::format(" ({})", name(*changes.last)) : "";
}

Sample between(const ClusterStatus& before, const ClusterStatus& after, Duration elapsed) {
  const auto rate = [&](const auto& reports_before, const auto& reports_after, Event event) {
    std::uint64_t count = 0;
    each_pair(reports_before, reports_after, [&](const auto& one, const auto& other) {
      count += growth(one.status.events[event], other.status.events[event]);
    });
    return static_cast<double>(count) / std::chrono::duration<double>(elapsed).count();
  };
  Latencies latencies;
  const auto add_latencies = [&](const auto& one, const auto& other) {
    for (std::size_t i = 0; i < latencies.counts.size(); ++i) {
      latencies.counts[i] +=
          growth(one.frontend.stats.latencies.counts[i], other.frontend.stats.latencies.counts[i]);
    }
  };
  each_pair(before.sequencers, after.sequencers, add_latencies);
  each_pair(before.proxies, after.proxies, add_latencies);
  return {.serving = after.serving(),
          .requests = rate(before.sequencers, after.sequencers, Event::kRequestStamped) +
                      rate(before.sequencers, after.sequencers, Event::kReadUnlogged),
          .leader_gaps = rate(before.replicas, after.replicas, Event::kLeaderGap),
          .follower_gaps = rate(before.replicas, after.replicas, Event::kFollowerGap),
          .noops = rate(before.replicas, after.replicas, Event::kNoOpDecided),
          .median = quantile(latencies, 0.5),
          .p99 = quantile(latencies, 0.99)};
}

}  // namespace

void History::add(const ClusterStatus& status, Instant now, WallTime at) {
  if (last_) {
    samples_.emplace_back(between(*last_, status, now - last_at_)).at = at;
    if (samples_.size() > kMaxSamples) samples_.pop_front();
  }
  // Until it has served once it is still starting, and that is no news.
  if (reign_) note_comings_and_goings(status, at);
  if (status.serving_as_reported()) note_failovers(status, at);
  last_ = status;
  last_at_ = now;
}

void History::note_comings_and_goings(const ClusterStatus& status, WallTime at) {
  const auto compare = [&](server::Member member, const auto& before, const auto& after) {
    for (; member.index < std::min(before.size(), after.size()); ++member.index) {
      const auto& was = before[member.index];
      const auto& is = after[member.index];
      if (was && !is) note({at, kTrouble, member.name() + " fell silent"});
      if (!was && is) note({at, kRecovery, member.name() + " is back"});
      if (was && is && was->process.pid != is->process.pid) {
        note({at, kTrouble, member.name() + " restarted"});
      }
    }
  };
  compare(server::replica_member(0), last_->replicas, status.replicas);
  compare(server::sequencer_member(0), last_->sequencers, status.sequencers);
  compare(server::proxy_member(0), last_->proxies, status.proxies);
  if (last_->serving() && !status.serving()) note({at, kTrouble, "the cluster stopped serving"});
  if (!last_->serving() && status.serving()) note({at, kRecovery, "the cluster is serving again"});
}

void History::note_failovers(const ClusterStatus& status, WallTime at) {
  const nopaxos::ReplicaStatus& leader = status.replicas[*status.leader()]->status;
  const Reign now{leader.hard_state.last_normal, leader.session};
  const Reign before = std::exchange(reign_, now).value_or(now);
  if (now.view.leader != before.view.leader) {
    note({at, kFailover,
          fmt::format("replica {} took the lead from replica {}, in view {}{}", now.view.leader,
                      before.view.leader, now.view.number.value, reason_for(leader.view_changes))});
  }
  if (now.session != before.session) {
    note({at, kFailover,
          fmt::format("sequencer {} took over, with session {}{}", now.session.sequencer_index,
                      now.session.number.value, reason_for(leader.session_changes))});
  }
}

void History::note(Incident incident) {
  incidents_.push_back(std::move(incident));
  if (incidents_.size() > kMaxIncidents) incidents_.pop_front();
}

}  // namespace tidelock::monitor
