#include "admin/changes/reconfiguration.h"

#include <algorithm>
#include <thread>

#include "net/clock.h"
#include "server/old_cluster_check.h"

namespace tidelock::server {
namespace {

using nopaxos::ConfigRefusal;

constexpr Duration kChangeTimeout = 10s;
constexpr Duration kChangePause = 10ms;

ChangeFailed refusal_of_change(ConfigRefusal why) {
  using enum ChangeFailed::Kind;
  switch (why) {
    case ConfigRefusal::kNotLeader:
    case ConfigRefusal::kNoMajority:
      return {kUnavailable,
              "no leader has a majority, so nothing was changed; see `tidelock status`"};
    case ConfigRefusal::kUnderWay:
      return {kRefused,
              "another change of the cluster's version, limits or members is under way, so this "
              "one was not made; try again when it has finished"};
    case ConfigRefusal::kStale:
      return {kRefused,
              "another change of the cluster's version, limits or members came first, so this one "
              "was not made; try again"};
    default:
      return {kRefused, "the leader cannot log that configuration, so nothing was changed"};
  }
}

// The leader adds the view in which it logs a change of the members.
bool is_logged_form_of(nopaxos::ClusterConfig logged, const nopaxos::ClusterConfig& ordered) {
  logged.members.made_in = ordered.members.made_in;
  return logged == ordered;
}

// Replicas of 0.2.0 show us only their release, so none of them is seen to lead.
bool runs_below_served_version(const ClusterStatus& status) {
  if (const std::optional<std::uint8_t> leader = status.leader()) {
    return status.replicas[*leader]->config.version < nopaxos::kOldestServedVersion;
  }
  std::optional<nopaxos::ClusterVersion> latest;
  for (const std::optional<ReplicaReport>& replica : status.replicas) {
    if (replica) latest = std::max(latest, {replica->process.build.cluster_version});
  }
  return latest && *latest < nopaxos::kOldestServedVersion;
}

}  // namespace

ConfigReport leaders_config(Operator& admin) {
  for (const Instant end = net::now() + kChangeTimeout; net::now() < end;
       std::this_thread::sleep_for(kChangePause)) {
    const ClusterStatus status = admin.survey(admin.survey_timeout());
    const std::optional<std::uint8_t> leader = status.leader();
    if (runs_below_served_version(status)) {
      throw ChangeFailed(
          ChangeFailed::Kind::kRefused,
          fmt::format("nothing was changed, since the cluster runs below version {}; {}",
                      nopaxos::kOldestServedVersion, kOldClusterRemedy));
    }
    if (!leader) continue;
    if (auto report = admin.ask_about_config(*leader, ReadConfig{})) return std::move(*report);
  }
  throw refusal_of_change(ConfigRefusal::kNotLeader);
}

nopaxos::ClusterConfig read_config(Operator& admin) {
  const ConfigReport report = leaders_config(admin);
  if (!report.settled) throw refusal_of_change(ConfigRefusal::kUnderWay);
  return report.config;
}

// The order can be repeated freely: once its number is taken, every copy is refused.
void change_config(Operator& admin, const nopaxos::ClusterConfig& next,
                   const Objection& objection) {
  bool may_be_proposed = false;
  std::optional<std::string> obstacle;
  for (const Instant end = net::now() + kChangeTimeout; net::now() < end;
       std::this_thread::sleep_for(kChangePause)) {
    const ClusterStatus status = admin.survey(admin.survey_timeout());
    const std::optional<std::uint8_t> leader = status.leader();
    if (!leader) continue;
    if (objection) obstacle = objection(status);
    if (obstacle && !may_be_proposed) continue;
    // Beside an obstacle, the leader is only asked what became of an earlier order.
    const std::optional<ConfigReport> report =
        admin.ask_about_config(*leader, obstacle ? Order(ReadConfig{}) : ChangeConfig{next});
    may_be_proposed =
        may_be_proposed || !report || !report->refusal || is_logged_form_of(report->config, next);
    if (!report) continue;
    if (report->committed && report->config.number == next.number) {
      if (is_logged_form_of(report->config, next)) return;
      throw refusal_of_change(ConfigRefusal::kStale);
    }
    const bool may_pass = report->refusal == ConfigRefusal::kNotLeader ||
                          report->refusal == ConfigRefusal::kNoMajority;
    if (!may_be_proposed && !may_pass) throw refusal_of_change(*report->refusal);
    if (report->config.number > next.number) break;
  }
  if (!may_be_proposed && obstacle) {
    throw ChangeFailed(ChangeFailed::Kind::kRefused, "nothing was changed: " + *obstacle);
  }
  if (!may_be_proposed) throw refusal_of_change(ConfigRefusal::kNoMajority);
  throw ChangeFailed(ChangeFailed::Kind::kUnknown,
                     "the change may or may not have been made; it is safe to run this again");
}

void await_every_replica(Operator& admin, nopaxos::ConfigNumber number, Duration timeout,
                         std::string_view consequence) {
  const auto lagging = [&](const ClusterStatus& status) {
    std::vector<std::uint8_t> indexes;
    for (const std::uint8_t index : status.indexes(Member::Role::kReplica)) {
      const std::optional<ReplicaReport>& report = status.replicas[index];
      if (!report || report->config.durable < number) indexes.push_back(index);
    }
    return indexes;
  };
  const std::vector<std::uint8_t> late =
      lagging(admin.await([&](const ClusterStatus& now) { return lagging(now).empty(); }, timeout));
  if (late.empty()) return;
  throw ChangeFailed(ChangeFailed::Kind::kUnknown,
                     fmt::format("there is no confirmation from {}; {}",
                                 names_of(Member::Role::kReplica, late), consequence));
}

}  // namespace tidelock::server
