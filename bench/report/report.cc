#include "bench/report/report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "bench/check/watchers.h"
#include "bench/report/timeline_svg.h"

namespace tidelock::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kLongRun = 1min;  // Then it is worth asking whether the footprint stays flat.

double rounded(double value) { return std::round(value * 1000) / 1000; }
double in_ms(Duration time) { return rounded(in_seconds(time) * 1e3); }
std::int64_t in_us(Duration time) {
  return std::chrono::ceil<std::chrono::microseconds>(time).count();
}
double in_mb(std::uint64_t bytes) { return rounded(static_cast<double>(bytes) / (1 << 20)); }
double per(double total, std::uint64_t count) {
  return rounded(total / static_cast<double>(std::max<std::uint64_t>(count, 1)));
}

Quantiles delays_since(Instant start, const std::vector<Succession>& successions) {
  std::vector<Duration> delays;
  for (const Succession& each : successions) {
    if (each.known >= start) delays.push_back(each.delay);
  }
  return quantiles_of(std::move(delays));
}

std::vector<Strike> planned_strikes(const Workload& workload) {
  std::vector<Strike> strikes;
  for (const Fault& fault : workload.faults) {
    strikes.push_back({fault.label(), "as planned", fault.at});
    if (fault.length) strikes.back().undone = fault.at + *fault.length;
  }
  return strikes;
}

void add_load(const Report& report, Json& out) {
  const LoadFigures& load = report.load;
  out["offered"] = load.latency.count;
  out["completed"] = load.completed;
  out["ops_per_second"] =
      rounded(static_cast<double>(load.completed) / in_seconds(report.plan.workload.length));
  out["p50_us"] = in_us(load.latency.p50);
  out["p99_us"] = in_us(load.latency.p99);
  out["p999_us"] = in_us(load.latency.p999);
  out["max_us"] = in_us(load.latency.max);
  out["longest_stall_ms"] = in_ms(load.longest_stall);
  out["client_datagrams_per_op"] =
      per(static_cast<double>(report.recording.facts.counts.datagrams), load.latency.count);
  out["server_datagrams_per_op"] =
      per(static_cast<double>(report.recording.facts.counts.server_datagrams), load.latency.count);
  out["worst_datagrams_per_op"] = rounded(
      worst_datagrams_per_op(load.timeline, report.recording.facts.counts.datagrams_by_window));
  out["requests_executed"] = load.requests_executed + report.recording.facts.counts.keep_alives;
  out["keep_alives"] = report.recording.facts.counts.keep_alives;
  for (std::size_t i = 0; i < kEndingNames.size(); ++i)
    out["outcomes"][kEndingNames[i]] = load.endings[i];
  out["slow_ms"] = in_ms(slow_time(load.timeline));
  out["slow_intervals"] = Json::array();
  for (const SlowInterval& slow : slow_intervals(load.timeline)) {
    out["slow_intervals"].push_back({{"from_s", rounded(in_seconds(slow.from))},
                                     {"to_s", rounded(in_seconds(slow.to))},
                                     {"worst_p99_ms", in_ms(slow.worst_p99)}});
  }
}

void add_findings(const Report& report, Json& out) {
  const Findings& findings = report.findings;
  out["violations"] = findings.violations();
  out["violations_by_kind"] = Json::object();
  for (std::size_t i = 0; i < kBreachNames.size(); ++i) {
    if (findings.counts[i] > 0) out["violations_by_kind"][kBreachNames[i]] = findings.counts[i];
  }
  out["live_leases_lost"] = findings.live_leases_lost;
  out["known_late_expiries"] = findings.known_late_expiries;
  out["names_unread"] = report.recording.facts.counts.names_unread;
  const ValidityCounts& beliefs = report.recording.facts.counts.beliefs;
  out["beliefs_lapsed"] = beliefs.lapsed;
  out["holders_watched"] = beliefs.watched;
  out["least_belief_left_ms"] =
      beliefs.least_left == Duration::max() ? Json() : Json(in_ms(beliefs.least_left));
  out["failures"] = report.failures();
  out["clock_uncertainty_ms"] = in_ms(report.clocks.uncertainty);
  out["records_checked"] = findings.records;
  out["preloads_seen_held"] = report.recording.facts.counts.preloads_seen_held;
  out["handovers"] = report.handover.count;
  out["handover_p99_us"] = in_us(report.handover.p99);
  out["expiries_awaited"] = report.expiry_lag.count;
  out["expiry_lag_p99_ms"] = in_ms(report.expiry_lag.p99);
}

void add_watchers(const Report& report, Json& out) {
  Duration worst{};
  out["watchers"] = Json::array();
  for (std::size_t i = 0; i < report.watch_lags.size(); ++i) {
    const Quantiles& lag = report.watch_lags[i];
    worst = std::max(worst, lag.p99);
    out["watchers"].push_back({{"name", report.plan.workload.watchers[i].name},
                               {"changes_told", report.recording.hearings[i].deliveries},
                               {"changes_timed", lag.count},
                               {"lag_p50_ms", in_ms(lag.p50)},
                               {"lag_p99_ms", in_ms(lag.p99)},
                               {"lag_max_ms", in_ms(lag.max)}});
  }
  out["changes_untold"] = report.findings.changes_untold;
  out["watch_lag_p99_ms"] = report.watch_lags.empty() ? Json() : Json(in_ms(worst));
}

// A fault that is never undone ends as it strikes.
Duration worst_drain(const Report& report) {
  Duration worst{};
  const auto after = [&](Duration end) {
    worst = std::max(worst, drained_after(end, report.load.timeline));
  };
  for (const Strike& strike : report.strikes) after(strike.undone.value_or(strike.at));
  for (const Population& population : report.plan.workload.populations) {
    for (const Burst& burst : population.bursts) after(burst.at + burst.length);
  }
  return worst;
}

void add_faults(const Report& report, Json& out) {
  Duration worst_recovery{};
  Duration worst_catch_up{};
  out["faults"] = Json::array();
  for (const Strike& strike : report.strikes) {
    worst_recovery = std::max(worst_recovery, report.recovery(strike));
    worst_catch_up = std::max(worst_catch_up, strike.catch_up.value_or(0s));
    Json& fault =
        out["faults"].emplace_back(Json{{"fault", strike.label},
                                        {"victims", strike.victims},
                                        {"at_s", rounded(in_seconds(strike.at))},
                                        {"in_flight", report.load.in_flight.at(strike.at)},
                                        {"recovery_ms", in_ms(report.recovery(strike))}});
    if (!strike.catch_up) continue;
    fault["catch_up_s"] = rounded(in_seconds(*strike.catch_up));
    fault["caught_up"] = strike.caught_up;
  }
  out["recovery_ms"] = in_ms(worst_recovery);
  out["drained_ms"] = in_ms(worst_drain(report));
  out["catch_up_s"] = report.servers ? Json(rounded(in_seconds(worst_catch_up))) : Json();
}

void add_footprint(const std::string& what, const std::vector<Tenths>& replicas, Json& out) {
  constexpr std::int64_t kMebibyte = 1 << 20;
  std::vector<std::int64_t> growths;
  for (Tenths tenths : replicas) {
    growths.push_back(growth_of(tenths) / kMebibyte);
    for (std::uint64_t& bytes : tenths) bytes /= kMebibyte;
    out[what + "_mb_by_tenth"].push_back(tenths);
  }
  out[what + "_growth_mb"] = std::ranges::max(growths);
}

void add_servers(const Report& report, Json& out) {
  const ServerFigures servers = report.servers.value_or(ServerFigures{});
  const double seconds = in_seconds(report.plan.workload.length);
  const Json figures{
      {"gaps_per_second", rounded(static_cast<double>(servers.gaps) / seconds)},
      {"dropped_per_second", rounded(static_cast<double>(servers.dropped) / seconds)},
      {"flood_datagrams_per_second", rounded(servers.flood_per_second)},
      {"noops", servers.noops},
      {"view_changes", servers.views},
      {"view_change_reasons", servers.view_reasons},
      {"server_cpu_us_per_op", per(in_seconds(servers.cpu) * 1e6, report.load.completed)},
      {"busy_cpu_us_per_op",
       per(in_seconds(std::max(servers.cpu - servers.spun, 0ns)) * 1e6, report.load.completed)},
      {"cluster_cpu_percent",
       rounded(100 * in_seconds(servers.cpu + servers.controller_cpu) / seconds)},
      {"snapshots", servers.snapshots},
      {"disk_bytes_per_op", per(static_cast<double>(servers.disk_written), report.load.completed)},
      {"peak_rss_mb", in_mb(servers.peak_rss)},
      {"peak_disk_mb", in_mb(servers.peak_disk)}};
  out["own_cluster"] = report.servers.has_value();
  for (const auto& each : figures.items()) out[each.key()] = report.servers ? each.value() : Json();
  if (report.plan.workload.length < kLongRun || !report.servers) return;
  add_footprint("rss", servers.rss, out);
  add_footprint("disk", servers.disk, out);
}

Json carrier_json(const CarrierFigures& figures) {
  return {{"offered", figures.latency.count},
          {"completed", figures.completed},
          {"p50_us", in_us(figures.latency.p50)},
          {"p99_us", in_us(figures.latency.p99)},
          {"p999_us", in_us(figures.latency.p999)}};
}

void add_generator(const Report& report, Json& out) {
  out["rows"] = carrier_json(report.load.rows);
  out["library_beside_rows"] = carrier_json(report.load.witnesses);
  const std::vector<Duration>& cpu = report.recording.facts.worker_cpu;
  out["steal_percent"] = rounded(report.recording.facts.counts.steal_percent);
  out["generator_workers"] = cpu.size();
  out["generator_late_p50_us"] = in_us(report.load.lateness.p50);
  out["generator_late_p99_us"] = in_us(report.load.lateness.p99);
  out["generator_late_max_us"] = in_us(report.load.lateness.max);
  out["generator_cpu_us_per_op"] =
      per(in_seconds(std::reduce(cpu.begin(), cpu.end())) * 1e6, report.load.latency.count);
  out["generator_busiest_percent"] = 100 * std::ranges::max(cpu) / report.plan.workload.length;
  const Counts& counts = report.recording.facts.counts;
  out["generator_work_us_per_op"] = per(in_seconds(counts.busy) * 1e6, report.load.latency.count);
  out["generator_most_work_percent"] = 100 * counts.busiest / report.plan.workload.length;
}

Json to_json(const Report& report) {
  Json out{{"workload", report.plan.workload.name},
           {"seed", report.plan.recipe.seed},
           {"rate_factor", report.plan.recipe.rate_factor}};
  for (const auto add :
       {add_load, add_findings, add_watchers, add_faults, add_servers, add_generator}) {
    add(report, out);
  }
  return out;
}

}  // namespace

Report::Report(const Plan& plan, const Recording& recording, Clocks clocks,
               std::optional<ServerFigures> servers)
    : plan(plan),
      recording(recording),
      clocks(clocks),
      strikes(servers ? servers->strikes : planned_strikes(plan.workload)),
      servers(std::move(servers)) {
  findings = check_history(recording.archive, clocks, [&](Instant time) {
    return plan.workload.most_proxies_down(time - recording.facts.start,
                                           ProgressClock::kLongestOutage);
  });
  findings.counts[static_cast<std::size_t>(Breach::kPreloadMissing)] =
      recording.facts.counts.preloads_missing;
  for (auto& lags :
       check_watchers(recording.archive, recording.hearings, recording.facts.start, findings)) {
    watch_lags.push_back(quantiles_of(std::move(lags)));
  }
  load = measure_load(recording, plan.workload.length, strikes);
  handover = delays_since(recording.facts.start, findings.handovers);
  expiry_lag = delays_since(recording.facts.start, findings.expiries);
}

std::vector<std::string_view> Report::failures() const {
  std::vector<std::string_view> keys;
  if (findings.violations() > 0) keys.emplace_back("violations");
  if (findings.live_leases_lost > 0) keys.emplace_back("live_leases_lost");
  if (findings.changes_untold > 0) keys.emplace_back("changes_untold");
  if (recording.facts.counts.beliefs.lapsed > 0 && !plan.workload.has_outage()) {
    keys.emplace_back("beliefs_lapsed");
  }
  return keys;
}

std::string Report::json() const { return to_json(*this).dump(); }

std::string Report::timeline_csv() const {
  std::string text = fmt::format("{}{}\n", kTimelineHeader, kLatenessColumn);
  for (std::int64_t i = 0; const Window& window : load.timeline) {
    std::vector<std::string> faults;
    for (const Strike& strike : strikes) {
      if (strike.at / Window::kLength == i) faults.push_back(strike.label);
      if (strike.undone && *strike.undone / Window::kLength == i)
        faults.push_back("undo " + strike.label);
    }
    text += fmt::format("{},{},{},{},{},{},{},{}\n", in_seconds(Window::kLength * i++),
                        window.latency.count, window.completions, in_us(window.latency.p50),
                        in_us(window.latency.p99), in_us(window.latency.max),
                        fmt::join(faults, "; "), in_us(window.late_p99));
  }
  return text;
}

}  // namespace tidelock::bench
