// The figures of the JSON result again, for a person.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bench/history/json_lines.h"
#include "bench/report/report.h"

namespace tidelock::bench {
namespace {

using Json = nlohmann::ordered_json;

// Replaces each {key} in `text` with that value of `values`.
std::string fill(std::string text, const Json& values) {
  for (std::size_t open = 0; (open = text.find('{', open)) != std::string::npos;) {
    const std::size_t length = text.find('}', open) - open + 1;
    const Json& value = values.at(text.substr(open + 1, length - 2));
    const std::string shown = value.is_string()         ? value.get<std::string>()
                              : value.is_number_float() ? fmt::format("{:.7g}", value.get<double>())
                                                        : value.dump();
    text.replace(open, length, shown);
    open += shown.size();
  }
  return text;
}

std::string describe_rows(const Json& values) {
  if (values.at("rows").at("offered") == 0) return {};
  const std::string part = "{completed} of {offered} completed, p50 {p50_us} us, p99 {p99_us} us\n";
  return fill("rows        " + part, values.at("rows")) +
         fill("beside them " + part, values.at("library_beside_rows"));
}

std::string describe_footprint(const Json& values) {
  std::string text;
  for (const auto& [title, key] : {std::pair{"memory", "rss"}, {"disk", "disk"}}) {
    text += fmt::format(
        "{:12}most MiB in each tenth of the run; the last three are at most {:+} on the three "
        "before\n",
        title, values.at(fmt::format("{}_growth_mb", key)).get<int>());
    for (int replica = 0; const Json& row : values.at(fmt::format("{}_mb_by_tenth", key))) {
      text += fmt::format("  replica {} {:5}\n", replica++, fmt::join(row.get<Tenths>(), ""));
    }
  }
  return text;
}

std::string describe(const std::vector<Operation>& operations, const Report& report) {
  std::string text;
  for (const Operation& operation : operations) {
    text += "            ";
    append_json({&operation, 1}, report.plan.names, report.recording.facts.start, text);
    text += '\n';
  }
  return text;
}

std::string describe_examples(const Report& report) {
  std::string text;
  for (const Example& violation : report.findings.examples) {
    text += fmt::format("VIOLATION   {}\n", kBreachNames[static_cast<int>(violation.breach)]);
    text += describe(violation.operations, report);
  }
  for (const auto& loss : report.findings.losses) text += "LOST LEASE\n" + describe(loss, report);
  return text;
}

std::string describe_counts(const Json& counts) {
  std::vector<std::string> parts;
  for (const auto& each : counts.items()) {
    if (each.value() != 0) parts.push_back(fmt::format("{} {}", each.value().dump(), each.key()));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string describe_slow_intervals(const Json& intervals) {
  constexpr std::size_t kMostShown = 20;
  std::string text;
  for (std::size_t i = 0; i < std::min(intervals.size(), kMostShown); ++i) {
    text += fill("slow        from {from_s} to {to_s} s, with a p99 of up to {worst_p99_ms} ms\n",
                 intervals[i]);
  }
  if (intervals.size() <= kMostShown) return text;
  return text +
         fmt::format("slow        {} more times; see --json\n", intervals.size() - kMostShown);
}

std::string describe_faults(const Json& faults) {
  std::string text;
  for (const Json& fault : faults) {
    text += fill(
        "fault       {fault} ({victims}) at {at_s} s, with {in_flight} in flight: recovered in "
        "{recovery_ms} ms",
        fault);
    if (fault.contains("catch_up_s")) {
      text += fill(fault["caught_up"] ? ", voting {catch_up_s} s after its return"
                                      : ", STILL NOT VOTING {catch_up_s} s after its return",
                   fault);
    }
    text += '\n';
  }
  return text;
}

std::string describe_cautions(const Json& values, const LoadFigures& load) {
  std::string text;
  if (values["names_unread"] > 0) {
    text += fill("caution     {names_unread} leases may have been lost, but could not be read\n",
                 values);
  }
  if (values["steal_percent"] > 1) {
    text += fill("caution     the host took {steal_percent}% of the machine's time\n", values);
  }
  if (load.lateness.p99 > load.latency.p99 / 4) {
    text +=
        "caution     the generator's own lateness, which latency includes, is over 1/4 of p99\n";
  }
  return text;
}

std::string describe_watchers(const Json& values) {
  std::string text;
  for (const Json& watchers : values["watchers"]) {
    text += fill(
        "watchers    {name}: told of {changes_told} changes; lag p50 {lag_p50_ms} ms, p99 "
        "{lag_p99_ms} ms, max {lag_max_ms} ms\n",
        watchers);
  }
  if (values["changes_untold"] > 0) {
    text += fill("watchers    still behind by {changes_untold} changes at the end\n", values);
  }
  return text;
}

std::string describe_known_delays(const Json& values) {
  return fill(
      "overdue     {known_late_expiries} leases were kept over 1 s past their deadlines, while "
      "most "
      "proxies were down or most renewals were slow\n",
      values);
}

}  // namespace

std::string Report::summary() const {
  const Json values = Json::parse(json());
  std::string text = fill(
      "operations  {completed} of {offered} completed, {ops_per_second} a second, "
      "{client_datagrams_per_op} datagrams each, and {worst_datagrams_per_op} at worst; "
      "{server_datagrams_per_op} came back\n",
      values);
  text += fmt::format("outcomes    {}\n", describe_counts(values["outcomes"]));
  text += fill(
      "latency     p50 {p50_us} us, p99 {p99_us} us, p99.9 {p999_us} us, max {max_us} us; "
      "longest stall {longest_stall_ms} ms; p99 at 20 ms or more for {slow_ms} ms\n"
      "waiters     p99 {handover_p99_us} us after {handovers} releases, "
      "{expiry_lag_p99_ms} ms after {expiries_awaited} expiries\n",
      values);
  text += describe_watchers(values);
  text += describe_slow_intervals(values["slow_intervals"]);
  text += describe_faults(values["faults"]);
  if (servers) {
    text += fill(
        "protocol    {gaps_per_second} gaps a second, {noops} no-ops, {view_changes} view changes\n"
        "servers     {server_cpu_us_per_op} us of CPU an operation ({busy_cpu_us_per_op} without "
        "spinning), {cluster_cpu_percent}% of a "
        "core in all; "
        "at most {peak_rss_mb} MiB of memory and {peak_disk_mb} MiB of disk\n"
        "disk        {disk_bytes_per_op} bytes written an operation; {snapshots} snapshots\n",
        values);
  }
  if (values.contains("rss_growth_mb")) text += describe_footprint(values);
  if (servers && plan.workload.junk_per_second > 0) {
    text +=
        fill("junk        {dropped_per_second} datagrams a second dropped and counted\n", values);
  }
  if (servers && plan.workload.flood.datagrams_per_second > 0) {
    text += fill(
        "flood       {flood_datagrams_per_second} datagrams a second; no other figure counts its "
        "calls\n",
        values);
  }
  text += describe_rows(values);
  text += fill(
      "generator   {generator_workers} workers, {generator_work_us_per_op} us an operation, the "
      "busiest at work {generator_most_work_percent}% of the time; late "
      "by {generator_late_p50_us} us at p50 and {generator_late_p99_us} us at p99\n"
      "checked     {records_checked} records: {violations} violations, {live_leases_lost} live "
      "leases lost; {preloads_seen_held} sampled preloads still held\n",
      values);
  if (findings.known_late_expiries > 0) text += describe_known_delays(values);
  text += fill(values["least_belief_left_ms"].is_null()
                   ? "holders     none was watched, so no lapse could be seen\n"
                   : "holders     {beliefs_lapsed} beliefs lapsed among {holders_watched} leases; "
                     "the closest had {least_belief_left_ms} ms left\n",
               values);
  text += describe_cautions(values, load);
  if (findings.violations() > 0) {
    text += fmt::format("VIOLATIONS  {}\n", describe_counts(values["violations_by_kind"]));
  }
  text += describe_examples(*this);
  if (!failures().empty()) text += fmt::format("FAILED      {}\n", fmt::join(failures(), ", "));
  return text;
}

}  // namespace tidelock::bench
