#include "monitor/status_view.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "admin/status/diagnosis.h"
#include "admin/status/zones.h"
#include "server/words.h"

namespace tidelock::monitor {
namespace {

using Json = nlohmann::ordered_json;
using server::ClusterStatus;
using server::Member;

Json to_json(const nopaxos::Events& events) {
  Json json;
  for (std::size_t i = 0; i < events.counts.size(); ++i) {
    json[std::string(nopaxos::kEventNames[i])] = events.counts[i];
  }
  return json;
}

Json to_json(const server::Drops& drops) {
  Json json{{"other_configuration", drops.other_config}};
  for (std::size_t i = 0; i < drops.by_cause.size(); ++i) {
    json[std::string(seal::name(static_cast<seal::Drop>(i)))] = drops.by_cause[i];
  }
  return json;
}

Json to_json(const nopaxos::Changes& changes) {
  Json json;
  for (std::size_t i = 0; i < changes.by_reason.size(); ++i) {
    json[std::string(nopaxos::kReasonNames[i])] = changes.by_reason[i];
  }
  return json;
}

Json to_json(std::optional<nopaxos::Reason> reason) {
  return reason ? Json(name(*reason)) : Json();
}

Json to_json(const server::BuildInfo& build) {
  const auto or_null = []<class T>(const T& value) { return value == T{} ? Json() : Json(value); };
  return {{"release", or_null(build.release)},
          {"commit", or_null(build.commit)},
          {"wire_format", or_null(build.wire_format)},
          {"disk_format", or_null(build.disk_format)},
          {"max_cluster_version", or_null(build.cluster_version)}};
}

Json replica_json(const ClusterStatus& cluster, std::uint8_t index) {
  const server::ReplicaReport& report = *cluster.replicas[index];
  const nopaxos::ReplicaStatus& status = report.status;
  const auto leader = cluster.leader();
  return {{"state", server::name(status.phase)},
          {"trust", cluster.trust_word(index)},
          {"voting", cluster.votes(index)},
          {"lag", leader ? Json(lead(cluster.replicas[*leader]->status.end, status.end)) : Json()},
          {"incarnation", text_of(status.incarnation)},
          {"history", status.hard_state.origin.value},
          {"view", status.hard_state.last_normal.number.value},
          {"promised_view", status.hard_state.promised.number.value},
          {"session", status.session.number.value},
          {"trimmed", status.trimmed.value},
          {"sync_point", status.hard_state.sync_point.value},
          {"executed", status.executed.value},
          {"durable", status.durable.value},
          {"end", status.end.value},
          {"waiting_for", status.waiting_for},
          {"leases", report.leases},
          {"waiters", report.waiters},
          {"clients", report.clients},
          {"volume_free_bytes", report.volume ? Json(report.volume->free_bytes) : Json()},
          {"view_changes", to_json(status.view_changes)},
          {"session_changes", to_json(status.session_changes)},
          {"counters", to_json(status.events)}};
}

Json sequencer_json(const ClusterStatus& cluster, std::uint8_t index) {
  const server::SequencerReport& report = *cluster.sequencers[index];
  return {{"state", report.status.active ? "stamping" : "standby"},
          {"ready", cluster.sequencer_ready(index)},
          {"session", report.status.session.number.value},
          {"stamped", report.status.stamped.value},
          {"saved", report.status.committed.value},
          {"answered", report.status.answered.value},
          {"in_flight", report.status.requests_in_flight},
          {"counters", to_json(report.status.events)}};
}

Json frontend_json(const ClusterStatus& cluster, Member member) {
  const server::FrontendReport& report = *cluster.frontend(member);
  const frontend::Stats& stats = report.stats;
  return {{"frontend", cluster.frontend_state(member)},
          {"connections", report.connections},
          {"backlog", stats.backlog},
          {"forwarded", stats.in_flight},
          {"window", stats.window},
          {"counters",
           {{"calls", stats.calls},
            {"deferrals", stats.deferrals},
            {"refusals", stats.refused_overloaded},
            {"calls_over_rate", stats.refused_over_rate + stats.delayed_over_rate},
            {"resends", stats.resent},
            {"retries_held_back", stats.copies_absorbed},
            {"retries_answered", stats.copies_answered}}}};
}

Json member_json(Member member, const ClusterStatus& status, const config::Config& config) {
  Json json{{"index", member.index}, {"address", address_of(member, config).text()}};
  if (const std::string zone = zone_of(member, config); !zone.empty()) json["zone"] = zone;
  const server::ProcessReport* process = status.process(member);
  json["state"] = process ? "watching" : "silent";
  if (!process) return json;

  json["pid"] = process->pid;
  json.update(to_json(process->build));
  if (member.role == Member::Role::kReplica) {
    json.update(replica_json(status, member.index));
  } else if (member.role == Member::Role::kSequencer) {
    json.update(sequencer_json(status, member.index));
  } else if (member.role == Member::Role::kProxy) {
    json["state"] = status.frontend_state(member);
  } else {
    json["counters"] = {
        {"sequencers_started", status.controllers[member.index]->sequencers_started}};
  }
  if (status.frontend(member) != nullptr) json.update(frontend_json(status, member), true);
  json["dropped"] = to_json(process->drops);
  return json;
}

std::string cell(const Json& object, const std::string& key) {
  const Json value = object.value(key, object.value("counters", Json::object()).value(key, Json()));
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

// `title` heads the first column, and its key heads each of the others.
std::string table(const Json& rows, const std::string& title,
                  const std::vector<std::string>& keys) {
  std::vector<std::string> lines(1 + rows.size());
  for (const std::string& key : keys) {
    std::size_t indent = 0;
    for (const std::string& line : lines)
      indent = std::max(indent, line.empty() ? 0 : line.size() + 2);
    for (std::size_t row = 0; row < lines.size(); ++row) {
      lines[row].resize(indent, ' ');
      lines[row] += row > 0 ? cell(rows[row - 1], key) : key == keys.front() ? title : key;
    }
  }
  return rows.empty() ? "" : fmt::format("\n\n{}", fmt::join(lines, "\n"));
}

std::string servers(const Json& cluster, Member::Role role, std::vector<std::string> keys) {
  keys.insert(keys.begin(), {"index", "address", "pid", "state"});
  if (!cluster["zones"].empty() && role != Member::Role::kController) {
    keys.insert(keys.begin() + 2, "zone");
  }
  return table(cluster[Member{role}.role_plural()], Member{role}.role_name(), keys);
}

// One row for each program that is running, with the servers that run it.
std::string builds(const ClusterStatus& status, const config::Config& config) {
  std::map<Json, std::vector<std::string>> servers_by_build;
  const std::vector<Member> members = server::members_of(config);
  for (const Member member : members) {
    const server::ProcessReport* process = status.process(member);
    if (process) servers_by_build[to_json(process->build)].push_back(member.label());
  }
  Json rows = Json::array();
  for (const auto& [build, names] : servers_by_build) {
    rows.emplace_back(build)["servers"] =
        names.size() == members.size() ? "all" : fmt::format("{}", fmt::join(names, ", "));
  }
  return table(
      rows, "release",
      {"release", "commit", "wire_format", "disk_format", "max_cluster_version", "servers"});
}

// One line for each sum, over all servers, that is not zero.
std::string totals(const Json& cluster, const std::string& group) {
  std::map<std::string, std::uint64_t> sums;
  for (const char* role : {"replicas", "sequencers", "controllers", "proxies"}) {
    for (const Json& server : cluster[role]) {
      if (!server.contains(group)) continue;
      for (const auto& [name, count] : server[group].items())
        sums[name] += count.get<std::uint64_t>();
    }
  }
  std::string text;
  for (const auto& [name, sum] : sums) {
    if (sum > 0) text += fmt::format("\n{:>12}  {}", sum, name);
  }
  return text.empty() ? "" : fmt::format("\n\n{}, summed over the running servers{}", group, text);
}

}  // namespace

std::string text_of(nopaxos::Incarnation incarnation) {
  return fmt::format("{:016x}", incarnation.value);
}

Json status_json(const ClusterStatus& status, const config::Config& config) {
  const auto leader = status.leader();
  const auto sequencer = status.active_sequencer();
  const nopaxos::ReplicaStatus* leading = leader ? &status.replicas[*leader]->status : nullptr;
  Json json{{"serving", status.serving()},
            {"healthy", status.healthy()},
            {"leader", leader ? Json(*leader) : Json()},
            {"view", leading ? Json(leading->hard_state.last_normal.number.value) : Json()},
            {"sequencer", sequencer ? Json(*sequencer) : Json()},
            {"session", leading ? Json(leading->session.number.value) : Json()},
            {"view_reason", leading ? to_json(leading->view_changes.last) : Json()},
            {"session_reason", leading ? to_json(leading->session_changes.last) : Json()}};
  for (const char* list : {"findings", "replicas", "sequencers", "controllers", "proxies"}) {
    json[list] = Json::array();
  }
  const server::ZoneOutlook outlook = zone_outlook(status, config);
  json["survives_zone_loss"] = outlook.zones.empty() ? Json() : Json(outlook.survives() == true);
  json["zones"] = Json::array();
  for (const auto& [name, voters, shortfall] : outlook.zones) {
    json["zones"].push_back(
        {{"name", name}, {"voters", voters}, {"could_be_lost", shortfall.empty()}});
  }
  for (const server::Finding& finding : diagnose(status, config)) {
    json["findings"].push_back({{"problem", finding.problem}, {"advice", finding.advice}});
  }
  for (const Member member : server::members_of(config)) {
    json[member.role_plural()].push_back(member_json(member, status, config));
  }
  return json;
}

std::string status_text(const ClusterStatus& status, const config::Config& config,
                        const Busiest& busiest) {
  using enum Member::Role;
  const Json json = status_json(status, config);
  std::string text =
      status.serving()
          ? "serving: a read was answered, but the servers' reports do not show by whom"
          : "NOT SERVING";
  if (status.serving_as_reported()) {
    text = fmt::format("serving: replica {} leads view {}; sequencer {} stamps session {}",
                       cell(json, "leader"), cell(json, "view"), cell(json, "sequencer"),
                       cell(json, "session"));
  }
  for (const Json& finding : json["findings"]) {
    text += fmt::format("\n  ! {}\n    {}", cell(finding, "problem"), cell(finding, "advice"));
  }
  if (status.silent()) return text;
  if (const auto outlook = zone_outlook(status, config); outlook.survives() == true) {
    text += '\n' + outlook.summary();
  }
  if (status.leader()) {
    text += fmt::format("\n\nreason for the last view change: {}; for the last session change: {}",
                        cell(json, "view_reason"), cell(json, "session_reason"));
  }
  text += servers(json, kReplica, {"trust", "voting", "lag", "leases", "incarnation"});
  text += servers(json, kSequencer,
                  {"ready", "session", "in_flight", "frontend", "connections", "backlog"});
  text += servers(json, kController, {});
  text += servers(json, kProxy,
                  {"connections", "backlog", "window", "deferrals", "refusals", "resends"});
  text += builds(status, config);
  const Json busy = busiest_json(busiest);
  text += table(busy["principals"], "busiest principals", {"principal", "rate", "limit"});
  text += table(busy["hosts"], "busiest hosts", {"host", "principal", "rate"});
  return text + totals(json, "view_changes") + totals(json, "session_changes") +
         totals(json, "counters") + totals(json, "dropped");
}

}  // namespace tidelock::monitor
