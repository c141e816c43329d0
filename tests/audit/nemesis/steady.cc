#include "audit/nemesis/steady.h"

#include <fmt/core.h>

#include <csignal>

#include "audit/nemesis/succession.h"
#include "audit/recorder/holders.h"
#include "base/error.h"
#include "tidelock/client.h"

namespace tidelock::audit {
namespace {

// With syncs as slow as the round trip of separate machines, these few slots let the group save
// about 30,000 calls a second, so that a small machine can overload it. Ordinary calls then queue
// at the sequencer and at the frontends. The urgent window keeps its size, since P7 depends on it.
constexpr std::uint32_t kUnansweredSlots = 12;
constexpr std::uint32_t kOrdinaryWindow = 1024;
constexpr std::uint32_t kBacklog = 1 << 16;
constexpr std::array kDeadWaiters{0U, 0U, 1U, 12U};
constexpr int kSmallHolders = 16;  // Enough for every frontend to have some.
constexpr std::array kLeasesOfLargeHolders{1000, 200};
constexpr Duration kRecovery = 5s;  // checker/holders.go allows as much after an outage.

config::Config scaled_config(const Ordeal& ordeal) {
  config::Config config = config_for(ordeal);
  config.protocol.max_unanswered_slots = kUnansweredSlots;
  config.protocol.flow.window.ordinary = kOrdinaryWindow;
  config.protocol.flow.max_backlog = kBacklog;
  return config;
}

frontend::Stats frontends_in(const server::ClusterStatus& status) {
  frontend::Stats all;
  const auto add = [&](const auto& report) {
    if (report) all += report->frontend.stats;
  };
  std::ranges::for_each(status.sequencers, add);
  std::ranges::for_each(status.proxies, add);
  return all;
}

int count_held(Client& client) {
  int count = 0;
  for (std::optional<std::string> after = ""; after;) {
    const Page page = client.list(kHeld, *after).wait().value();
    count += static_cast<int>(page.names.size());
    after = page.after;
  }
  return count;
}

}  // namespace

Steady::Steady(const Ordeal& ordeal)
    : ordeal_(ordeal),
      dice_(ordeal.seed),
      cluster_(file_, scaled_config(ordeal), {program_, true}) {
  await_health();
  start_holders();
  for (std::size_t i = 0; i < cluster_.config().replicas.size(); ++i) {
    cluster_.delay_syncs(i, kSyncTime);
  }
  cluster_.set_weather(weather_);
}

void Steady::start_holders() {
  const std::string folder = ordeal_.folder / "history";
  Client client({.config_file = file_, .retry_for = 60s});
  int total = 0;
  const auto start = [&](const std::string& author, int leases, const server::Launch& launch) {
    holders_.push_back(spawn(launch));
    cpu_waits_.watch(author, holders_.back().pid());
    for (total += leases; count_held(client) < total; std::this_thread::sleep_for(100ms)) {
      if (!holders_.back().running()) throw Error("{} got no leases", author);
    }
    history_.add({{"op", "holder"},
                  {"client", author},
                  {"holder_count", leases},
                  {"sent", now()},
                  {"ended", now()}});
  };
  start(
      "c++-1", kSmallHolders,
      {.arguments = {"hold", file_, folder, "c++-1", "--clients", std::to_string(kSmallHolders)}});
  for (const int leases : kLeasesOfLargeHolders) {
    const std::string count = std::to_string(leases);
    const std::string cpp = "c++-" + count;
    start(cpp, leases, {.arguments = {"hold", file_, folder, cpp, "--leases", count}});
    for (const auto& [language, program] : ordeal_.holders) {
      const std::string author = language + '-' + count;
      start(author, leases, {program, {file_, folder, author, count}});
    }
  }
}

void Steady::round() {
  for (const std::vector<Fault>& faults : {failures(), floods(), outages()}) {
    for (const Fault& fault : faults) {
      const bool named = std::ranges::count(ordeal_.only, fault.name) > 0;
      if (ordeal_.only.empty() ? fault.promised : named) play(fault);
    }
  }
}

void Steady::finish() {
  std::this_thread::sleep_for(3s);  // A TTL, so that every lease is renewed after the last fault.
  for (const server::Process& holder : holders_) holder.signal(SIGTERM);
  for (const server::Process& holder : holders_) {
    while (holder.running()) std::this_thread::sleep_for(10ms);
  }
}

void Steady::play(const Fault& fault) {
  fmt::print("{:.3f} {}\n", static_cast<double>(now()) / 1e9, fault.name);
  std::fflush(stdout);
  const frontend::Stats before = await_calm();
  for (const Member member : server::members_of(cluster_.config())) {
    if (member.role != Member::Role::kController) {
      cpu_waits_.watch(member.label(), cluster_.pid(member));
    }
  }
  if (!ordeal_.load.empty() && !(load_ && load_->running())) {
    load_ =
        spawn({program_, {"bench", ordeal_.load, "--config", file_}, ordeal_.folder / "load.log"});
  }
  const bool is_flood = fault.kind == Kind::kFlood;
  const bool is_attack = is_flood || fault.kind == Kind::kAttack;
  Record record{{"op", "fault"}, {"name", fault.name}, {"outage", fault.kind == Kind::kOutage}};
  std::exception_ptr failure;
  const auto meanwhile = [&] {
    // An attack has all the time up to the dead holder's deadline in which to slow lease time.
    if (!is_attack) dice_.sleep_up_to(3s);
    record["sent"] = now();
    try {
      fault.inflict();
    } catch (const Error&) {
      failure = std::current_exception();
    }
    record["ended"] = now();
  };
  // A dead waiter would let an attack delay the handover by 4 s unnoticed.
  const unsigned dead_waiters = is_attack ? 0 : kDeadWaiters.at(played_++ % kDeadWaiters.size());
  time_a_succession({program_, file_, dead_waiters, meanwhile}, history_);
  if (failure) std::rethrow_exception(failure);
  if (is_flood) {
    const frontend::Stats after = await_calm();
    record["refused"] = after.refused_overloaded - before.refused_overloaded;
    fmt::print("  the frontends took on {} calls\n", after.calls - before.calls);
  }
  history_.add(record);
  if (fault.kind == Kind::kOutage) std::this_thread::sleep_for(kRecovery);
}

// The calls that a flood left in the backlog belong to that flood, and not to the next fault.
frontend::Stats Steady::await_calm() {
  const auto is_calm = [](const server::ClusterStatus& status) {
    return status.healthy() && frontends_in(status).backlog < kOrdinaryWindow;
  };
  return frontends_in(cluster_.await(is_calm, 60s));
}

server::ClusterStatus Steady::await_health() {
  return cluster_.await(&server::ClusterStatus::healthy, 60s);
}

server::Process Steady::spawn(const server::Launch& launch) {
  return server::Process::spawn(launch, tethers_.emplace_back());
}

void inflict_one_at_a_time(const Ordeal& ordeal) {
  Steady steady(ordeal);
  for (unsigned round = 0; round < ordeal.rounds; ++round) steady.round();
  steady.finish();
}

}  // namespace tidelock::audit
