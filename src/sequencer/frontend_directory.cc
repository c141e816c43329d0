#include "sequencer/frontend_directory.h"

#include <xxhash.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr Duration kRemembered = 30s;  // A silent frontend.
constexpr int kRoundTripSamples = 16;
constexpr Duration kCommitPerShare = 25ms;
constexpr std::size_t kRenewalsPerSlot = 30;

// Four bytes on the wire, and never zero. A list that returns after an outage has a new digest, so
// the clients that strayed meanwhile are sent their routes again.
RouteDigest digest_of(const std::vector<Endpoint>& frontends, Instant since) {
  const Bytes encoded = wire::encode(frontends);
  const std::uint64_t hash =
      XXH3_64bits_withSeed(encoded.data(), encoded.size(), since.time_since_epoch().count());
  return {1 + hash % ((1U << 28) - 1)};
}

// Of an even number it takes the higher, except of two. Half of the frontends may well be slow for
// the lack of room, and then the other half cannot take their clients.
Duration well_above_median(std::vector<Duration> all, const Settings& settings) {
  if (all.empty()) return {};
  std::ranges::sort(all);
  return 2 * all[all.size() > 2 ? all.size() / 2 : 0] + settings.failure_timeout / 2;
}

}  // namespace

void FrontendDirectory::record(FrontendId frontend, const FrontendHeartbeat& heartbeat,
                               Instant now) {
  if (heartbeat.urgent_late) urgent_late_at_ = now;
  if (frontend.node() == self_) own_endpoint_ = heartbeat.endpoint;
  // A process that has restarted may have fewer threads. The missing ones do not hang.
  if (const std::uint8_t threads = extension_of(heartbeat).threads; threads > frontend.thread()) {
    const std::optional first = FrontendId::of(frontend.node(), threads);
    auto gone = first ? entries_.lower_bound(*first) : entries_.end();
    while (gone != entries_.end() && gone->first.node() == frontend.node()) {
      gone = entries_.erase(gone);
    }
  }
  Entry& entry = entries_[frontend];
  const bool was_usable = entry.usable();
  // A frontend that reads our replies as late would do no better with us.
  const bool complains = heartbeat.cut_off && heartbeat.echo > now - settings_.frontend_timeout();
  if (heartbeat.echo) {
    const Duration gap = std::min(now - entry.echoed_at, settings_.frontend_timeout());
    entry.echo_gap += (gap - entry.echo_gap) / kRoundTripSamples;
    if (heartbeat.echo != entry.heartbeat.echo) entry.echoed_at = now;
  }
  entry.heartbeat = heartbeat;
  entry.latest_version =
      std::max<ClusterVersion>(second_extension_of(heartbeat).latest_version, kVersion4);
  entry.heard_at = now;
  entry.complains_since = complains ? std::min(entry.complains_since, now) : kNever;
  entry.silent = false;
  if (heartbeat.echo) {
    const Instant echo = std::clamp(*heartbeat.echo, now - settings_.frontend_timeout(), now);
    entry.last_round_trip = now - echo;
    entry.round_trip += (entry.last_round_trip - entry.round_trip) / kRoundTripSamples;
    auto& [least, earlier] = entry.least_round_trips;
    if (now - entry.period_began >= settings_.frontend_timeout()) {
      earlier = std::exchange(least, entry.last_round_trip);
      entry.period_began = now;
    }
    least = std::min(least, entry.last_round_trip);
  }
  // A proxy that returns must not be given the list from its absence, which sends its clients away.
  if (entry.usable() && !was_usable) {
    update_at_ = now;
    update(now);
  }
}

void FrontendDirectory::forget(Node sequencer, Instant now) {
  absl::erase_if(entries_, [&](const auto& each) { return each.first.node() == sequencer; });
  update_at_ = now;
  update(now);
}

void FrontendDirectory::update(Instant now) {
  if (now < update_at_) return;
  update_at_ = now + settings_.heartbeat_interval;
  busy_hosts_ = 0;
  for (auto& [frontend, entry] : entries_) {
    entry.silent = now - entry.heard_at > settings_.frontend_timeout();
    if (!entry.silent) busy_hosts_ = std::max(busy_hosts_, entry.heartbeat.busy_hosts);
  }
  std::vector<Demand> demands;
  for (const auto& [frontend, entry] : entries_) {
    if (!entry.silent) std::ranges::copy(entry.heartbeat.demands, std::back_inserter(demands));
  }
  rates_.update(demands, now);

  // After an outage the frontends return one by one. The first must not be sent all the clients.
  if (std::vector<Endpoint> chosen = choose_frontends(); chosen != chosen_) {
    chosen_ = std::move(chosen);
    chosen_at_ = now;
    in_service_ = {};
  } else if (now - chosen_at_ >= settings_.failure_timeout) {
    in_service_ = {digest_of(chosen_, chosen_at_), chosen_};
  }
  mark_listed();
  absl::erase_if(entries_, [&](auto& each) { return now - each.second.heard_at > kRemembered; });
}

// The threads of one sequencer have one endpoint, so one that is chosen lists them all.
void FrontendDirectory::mark_listed() {
  listed_ = 0;
  longest_round_trip_ = {};
  for (auto& [frontend, entry] : entries_) {
    entry.listed = std::ranges::find(chosen_, entry.heartbeat.endpoint) != chosen_.end();
    listed_ += entry.listed ? 1 : 0;
    if (entry.linked() && (entry.listed || entry.heartbeat.has_clients)) {
      longest_round_trip_ = std::max(longest_round_trip_, entry.distance());
    }
  }
}

std::optional<Duration> FrontendDirectory::longest_round_trip_if_none_late(Instant now) const {
  if (urgent_late_at_ > now - settings_.timing().calm) return std::nullopt;
  std::optional<Duration> longest;
  for (const auto& [frontend, entry] : entries_) {
    if (entry.linked()) longest = std::max(longest, std::optional(entry.distance()));
  }
  return longest;
}

bool FrontendDirectory::is_leaving(Node sequencer, Instant now) const {
  const Instant overdue = now - settings_.timing().overdue;
  return std::ranges::none_of(entries_, [&](const auto& each) {
    const auto& [frontend, entry] = each;
    return frontend.node() == sequencer && entry.heartbeat.in_service && entry.heard_at > overdue;
  });
}

// These matter only while no proxy is listed. Half of one sequencer's threads are then enough,
// since the clients that leave them soon overload the next sequencer, and the two are late in turn.
// A sequencer that is silent, out of service or far away does not count: its clients go to another.
bool FrontendDirectory::sequencers_frontends_fail() const {
  const Duration tolerable = longest_tolerable_round_trip(Role::kSequencer);
  std::map<Node, int> balances;
  for (const auto& [frontend, entry] : entries_) {
    if (frontend.node().role == Role::kProxy) {
      if (entry.listed) return false;
    } else if (entry.listed || (entry.usable() && entry.round_trip <= tolerable)) {
      balances[frontend.node()] += entry.fails() ? 1 : -1;
    }
  }
  return chosen_.empty() ||
         std::ranges::any_of(balances, [](const auto& each) { return each.second >= 0; });
}

// One process's complaint may be its own fault, and so may a minority's. A complaint must last,
// since a frontend that wakes from a pause may happen to hear the standby first.
bool FrontendDirectory::frontends_cut_off(std::size_t served) const {
  std::set<Node> linked;
  std::set<Node> cut_off;
  for (const auto& [frontend, entry] : entries_) {
    if (entry.linked()) linked.insert(frontend.node());
    if (complains(entry)) cut_off.insert(frontend.node());
  }
  return cut_off.size() >= 2 && 2 * cut_off.size() >= linked.size() && linked.size() > served;
}

std::uint8_t FrontendDirectory::served() const {
  std::set<Node> served;
  for (const auto& [frontend, entry] : entries_) {
    if (entry.linked() && !entry.heartbeat.cut_off) served.insert(frontend.node());
  }
  return static_cast<std::uint8_t>(served.size());
}

bool FrontendDirectory::any_cut_off() const {
  return std::ranges::any_of(entries_, [](const auto& each) {
    return each.second.linked() && each.second.heartbeat.cut_off;
  });
}

bool FrontendDirectory::complains(const Entry& entry) const {
  return entry.linked() && entry.complains_since <= entry.heard_at - settings_.failure_timeout;
}

// A frontend that is much further away than the median would set the whole fleet's p99.
Duration FrontendDirectory::longest_tolerable_round_trip(Role role) const {
  std::vector<Duration> round_trips;
  for (const auto& [frontend, entry] : entries_) {
    if (entry.usable() && frontend.node().role == role) {
      round_trips.push_back(entry.round_trip);
    }
  }
  return well_above_median(std::move(round_trips), settings_);
}

// A proxy that loses most of its datagrams may have the median round trip, if others are far away.
// The measure is the median too: in overload, the best proxy must not be sent all the clients.
Duration FrontendDirectory::longest_tolerable_echo_gap() const {
  std::vector<Duration> gaps;
  for (const auto& [frontend, entry] : entries_) {
    if (entry.usable() && frontend.node().role == Role::kProxy) gaps.push_back(entry.echo_gap);
  }
  return well_above_median(std::move(gaps), settings_);
}

// Proxies spare the sequencers' machines the clients' datagrams. Without proxies, the sequencers
// share the clients. But on a single machine a standby's frontend would only add a hop.
std::vector<Endpoint> FrontendDirectory::choose_frontends() const {
  const Duration tolerable_gap = longest_tolerable_echo_gap();
  const auto those = [&](Role role, std::optional<Node> only = std::nullopt) {
    const Duration tolerable = longest_tolerable_round_trip(role);
    std::vector<Endpoint> endpoints;
    for (const auto& [frontend, entry] : entries_) {
      const Node node = frontend.node();
      if (node.role != role || node != only.value_or(node)) continue;
      const bool far =
          role == Role::kProxy ? entry.stays_slower_than(tolerable) : entry.round_trip > tolerable;
      if (!entry.usable() || far || entry.latest_version < version_) continue;
      if (role == Role::kProxy && entry.echo_gap > tolerable_gap) continue;
      // The threads of one sequencer have one endpoint.
      if (endpoints.empty() || endpoints.back() != entry.heartbeat.endpoint) {
        endpoints.push_back(entry.heartbeat.endpoint);
      }
    }
    return endpoints;
  };
  std::vector<Endpoint> chosen = those(Role::kProxy);
  if (chosen.empty() && settings_.sequencer_hosts == 1) chosen = those(Role::kSequencer, self_);
  return chosen.empty() ? those(Role::kSequencer) : chosen;
}

std::vector<Allowance> FrontendDirectory::allowances(FrontendId frontend) const {
  const auto found = entries_.find(frontend);
  return rates_.allowances(found == entries_.end() ? std::span<const Demand>()
                                                   : found->second.heartbeat.demands);
}

Duration FrontendDirectory::round_trip(FrontendId frontend) const {
  const auto found = entries_.find(frontend);
  return found == entries_.end() ? 0ns : found->second.round_trip;
}

// A host's urgent share is for each round trip, so slow disks would cut its rate of renewals. They
// raise the share instead. Queues must not raise it, or a flood would feed itself. And one host's
// shares at all the listed frontends together stay within half of what the log has room for.
std::uint32_t FrontendDirectory::urgent_share_factor(FrontendId frontend,
                                                     Duration time_to_commit) const {
  const auto wanted = static_cast<std::size_t>(1 + time_to_commit / kCommitPerShare);
  const auto found = entries_.find(frontend);
  if (wanted == 1 || found == entries_.end() || !found->second.listed) return 1;
  const std::size_t share =
      std::max(settings_.flow.window.urgent / settings_.flow.urgent_shares, 1U);
  const std::size_t room = settings_.least_window() * kRenewalsPerSlot / 2;
  const std::size_t fits = room / (share * listed_);
  return std::clamp<std::size_t>(std::min(wanted, fits), 1, kMaxUrgentShareFactor);
}

std::vector<FrontendId> FrontendDirectory::frontends() const {
  std::vector<FrontendId> all;
  for (const auto& [frontend, entry] : entries_) {
    if (entry.linked()) all.push_back(frontend);
  }
  return all;
}

}  // namespace tidelock::nopaxos
