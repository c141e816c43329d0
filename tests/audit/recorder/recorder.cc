#include "audit/recorder/recorder.h"

#include <array>
#include <csignal>
#include <list>
#include <thread>

#include "audit/recorder/candidate.h"
#include "audit/recorder/contender.h"
#include "audit/recorder/gangs.h"
#include "audit/recorder/keeper.h"
#include "audit/recorder/scheduler.h"
#include "audit/recorder/successor.h"
#include "audit/recorder/swapper.h"

namespace tidelock::audit {
namespace {

using namespace std::chrono_literals;

constexpr int kContendersPerClient = 3;
// Impatient clients make the rare endings common: not executed, and unknown.
constexpr std::array<Millis, 3> kTimeouts{3ms, 60ms, 2s};
constexpr auto kTimeout = 60s;
constexpr Millis kOutage = 1500ms;

// False if `attempt` never succeeded.
bool persist(auto attempt) {
  for (const auto limit = Clock::now() + kTimeout; Clock::now() < limit;) {
    if (attempt()) return true;
    std::this_thread::sleep_for(20ms);
  }
  return false;
}

// Lists `prefix` until `settled` accepts what is there, and records the last whole list.
void count(Witness& witness, const std::string& prefix, auto settled) {
  std::optional<std::vector<NameInfo>> names;
  Record census{{"op", "census"}, {"name", prefix}};
  persist([&] {
    census["sent"] = now();
    names = witness.list(prefix);
    return names && settled(*names);
  });
  if (!names) return;

  census["ended"] = now();
  census["holder_count"] = names->size();
  witness.history().add(census);
  for (const NameInfo& info : *names) {
    Record read = census;
    read.update({{"op", "get"}, {"name", info.name}, {"outcome", "done"}});
    read.update(shown(info));
    if (info.holder_count == info.holders.size()) witness.history().add(read);
  }
}

}  // namespace

void record(const std::filesystem::path& config_file, History& history, std::uint64_t seed,
            bool with_keeper, bool with_successors, bool with_records) {
  const sigset_t stop = block_sigterm();
  Dice dice(seed);
  std::list<Witness> witnesses;
  std::vector<std::jthread> contenders;
  contenders.emplace_back([&, own_seed = dice.roll()](const std::stop_token& token) {
    stand_for_election({.config_file = config_file, .retry_for = 500ms, .resolve_for = 500ms},
                       history, own_seed, token);
  });
  Witness& scheduler = witnesses.emplace_back(
      ClientOptions{.config_file = config_file, .retry_for = 300ms, .resolve_for = 300ms}, history);
  contenders.emplace_back([&scheduler, own_seed = dice.roll()](const std::stop_token& token) {
    schedule_in_bursts(scheduler, own_seed, token);
  });
  if (with_keeper) {
    Witness& keeper = witnesses.emplace_back(ClientOptions{.config_file = config_file}, history);
    contenders.emplace_back([&keeper, own_seed = dice.roll()](const std::stop_token& token) {
      keep_many(keeper, own_seed, token);
    });
  }
  if (with_successors) {
    contenders.emplace_back([&, own_seed = ~seed - 1](const std::stop_token& token) {
      fight_for_gangs({.config_file = config_file, .retry_for = 500ms, .resolve_for = 500ms},
                      history, own_seed, token);
    });
    contenders.emplace_back([&, own_seed = ~seed](const std::stop_token& token) {
      pass_leases_on({.config_file = config_file, .retry_for = 500ms, .resolve_for = 500ms},
                     history, own_seed, token);
    });
  }
  for (const Millis timeout : kTimeouts) {
    const ClientOptions options{
        .config_file = config_file, .retry_for = timeout, .resolve_for = 3 * timeout};
    if (with_records) {
      contenders.emplace_back(
          [&history, options, own_seed = seed + timeout.count()](const std::stop_token& token) {
            swap_records(options, history, own_seed, token);
          });
    }
    Witness& witness = witnesses.emplace_back(options, history);
    for (int i = 0; i < kContendersPerClient; ++i) {
      contenders.emplace_back(
          [&witness, with_records, own_seed = dice.roll()](const std::stop_token& token) {
            for (Contender contender(witness, own_seed, with_records); !token.stop_requested();)
              contender.act();
          });
    }
  }
  // It sees every grant, even one that is gone before anybody reads its name.
  const std::jthread watcher([&patient = witnesses.back()](const std::stop_token& token) {
    while (!token.stop_requested()) patient.watch(kContested, token);
  });
  const std::jthread mirror([&patient = witnesses.back()](const std::stop_token& token) {
    while (!token.stop_requested()) patient.mirror(kContested, token);
  });
  while (::sigwaitinfo(&stop, nullptr) < 0) continue;  // A pause interrupts it.
  for (std::jthread& contender : contenders) contender.request_stop();
}

void probe(const std::filesystem::path& config_file, History& history) {
  const sigset_t stop = block_sigterm();
  const timespec interval{.tv_nsec = 100'000'000};
  Witness witness({config_file}, history);
  while (::sigtimedwait(&stop, nullptr, &interval) < 0) witness.probe();
}

bool demand_progress(Witness& witness) {
  Record demand{{"op", "progress"}, {"sent", now()}};
  const bool served = persist([&] {
    auto held = witness.acquire(kKept + witness.history().unique_word(),
                                {.ttl = kKeptFor, .auto_renew = false});
    return held && held->lease.detach().token != 0;
  });
  demand["ended"] = now();
  witness.history().add(demand);
  return served;
}

void time_an_outage(Witness& witness, const std::function<void()>& stop,
                    const std::function<void()>& resume) {
  auto held = witness.acquire(kContested + witness.history().unique_word(),
                              {.ttl = kOutage, .auto_renew = false});
  if (!held) return;
  std::ignore = held->lease.detach();
  stop();
  Record outage{{"op", "outage"}, {"name", held->claim.name}, {"sent", now()}};
  std::this_thread::sleep_for(kOutage);
  outage["ended"] = now();
  resume();
  witness.history().add(outage);
  persist([&] { return !witness.validate(held->claim); });
}

void take_census(Witness& witness) {
  if (!demand_progress(witness)) return;
  count(witness, kContested, [](const auto& names) { return names.empty(); });
  count(witness, kKept, [](const auto&) { return true; });
}

}  // namespace tidelock::audit
