// Times the costliest legal requests and ticks that we know of. The aims are 50 us for a request
// and 2 ms for a tick. It asserts nothing. usage: ninja -C build worst_cases && build/worst_cases
// [RUNS [SCENARIO]]
#include <malloc.h>

#include <random>

#include "leases/admission/gang_names.h"
#include "rig.h"

namespace tidelock::leases {
namespace {

Bytes long_name(std::size_t number, std::size_t size = kMaxName) {
  return fmt::format("{:n>{}}", number, size);
}
Handle handle_of(const Result& result) {
  const auto* queued = std::get_if<Queued>(&result);
  return {queued != nullptr ? queued->waiter : std::get<Granted>(result).token};
}

void full_table(Stopwatch& stopwatch) {
  Rig rig(stopwatch, 1000);
  std::mt19937_64 random;
  std::vector<Handle> leases;
  while (leases.size() < Limits{}.max_leases) {
    const Acquire acquire{fmt::format("machine/{}", random()), {}, {1s}};
    leases.push_back(handle_of(rig.write(random() % 1000, acquire, "acquire, up to 3M leases")));
  }
  for (int i = 0; i < 2000; ++i) {
    rig.write(0, Renew{leases[random() % leases.size()], 3s}, "renew");
    rig.send(List{"machine/", fmt::format("machine/{}", random())}, "list a page");
    rig.send(Watch{"machine/x", Revision{2'760'000 + random() % 200'000}}, "watch, far behind");
  }
  for (const Handle lease : leases) rig.write(0, Renew{lease, 3s});
  rig.pass(2900ms, "the old deadline of 3M renewed leases passes");
  rig.pass(5s, "3M leases expire together");
}

void long_names(Stopwatch& stopwatch) {
  Rig rig(stopwatch, 1);
  std::mt19937_64 random;
  const Terms terms{1s, kExclusive, Bytes(kMaxValue, 'v')};
  for (int i = 0; i < 100'000; ++i) {
    rig.write(0, Acquire{long_name(random()), {}, terms}, "acquire, longest names and values");
  }
  for (int i = 0; i < 10'000; ++i) {
    AcquireAll all{.terms = terms};
    while (all.members.size() < kMaxMembers) all.members.push_back({long_name(random(), 43)});
    rig.write(0, all, "acquire_all of 16 new names");
  }
  for (int i = 0; i < 2000; ++i) {
    rig.send(List{"", long_name(random())}, "list a page of the longest names");
    rig.send(Watch{Bytes(230, 'n') + "x", Revision{20'000 + random() % 70'000}},
             "watch, far behind, a long prefix that nearly matches");
  }
  rig.pass(1s - 1ns);
  rig.clock += 1ns;
  for (int i = 0; i < 2000; ++i) {
    rig.send(List{"", long_name(random())}, "list a page of expired names");
  }
}

void crowded_names(Stopwatch& stopwatch) {
  constexpr std::size_t kNames = 500;
  constexpr std::size_t kOutsider = kShared;
  Rig rig(stopwatch, kShared + 1);
  const auto name = [](std::size_t n) { return long_name(n, n < kNames / 2 ? 43 : kMaxName); };
  const Terms terms{1s, kShared, "address"};
  for (std::size_t client = 0; client < kShared; ++client) {
    for (std::size_t n = 0; n < kNames; ++n) {
      if (client == 0 && n < kMaxMembers - 1) continue;
      rig.write(client, Acquire{name(n), {}, terms}, "acquire, joining up to 1000 holders");
    }
  }
  AcquireAll all{.terms = terms};
  while (all.members.size() < kMaxMembers) all.members.push_back({name(all.members.size())});
  rig.write(kOutsider, all, "acquire_all of 16 names with 1000 holders, the last full");
  for (std::size_t n = 0; n < kNames; ++n) {
    rig.send(Get{name(n)}, "get, 1000 holders");
    if (n % 10 == 9) rig.write(kOutsider, Revoke{name(n), Token{1}}, "revoke one of 1000 holders");
    if (n % 10 == 8) rig.write(kOutsider, Revoke{name(n)}, "revoke 1000 holders");
    if (n >= kMaxMembers) rig.write(kOutsider, Acquire{name(n), {}, {1s}, 1h});
  }
  rig.pass(1s - 1ns);
  rig.clock += 1ns;
  rig.write(kOutsider, all, "acquire_all of 16 names with 1000 expired holders");
  rig.pass(3s, "500 names of 1000 holders expire together, each with a waiter");
}

void long_queue(Stopwatch& stopwatch) {
  const std::size_t waiters = Limits{}.max_waiters;
  Rig rig(stopwatch, waiters + 1);
  const Handle lease = handle_of(rig.write(waiters, Acquire{"hot", {}, {1h}}));
  Handle last;
  for (std::size_t i = 0; i < waiters; ++i) {
    const Acquire acquire{"hot", {}, {1s, kShared}, i % 2 == 0 ? 1s : 1h};
    last = handle_of(rig.write(i, acquire, "acquire, joining a line of up to 200,000"));
  }
  for (int i = 0; i < 100; ++i) {
    rig.write(0, Confirm{last}, "confirm at the back of that line");
    rig.write(0, ClearWaitQueue{"hot"}, "clear some of that line");
  }
  rig.write(0, Release{lease}, "release, with 1000 sharers to call");
  rig.pass(45s, "those 200,000 miss their turns, time out or are forgotten");
}

void dying_fleet(Stopwatch& stopwatch) {
  Rig rig(stopwatch, 2);
  std::mt19937_64 random;
  for (int i = 0; i < 1'000'000; ++i) {
    const Bytes name = fmt::format("machine/{}", random());
    rig.write(0, Acquire{name, {}, {i % 80 == 0 ? 1s : 1h}});
    if (i % 80 == 0) rig.write(1, Acquire{name, {}, {1s}, 1h});
  }
  rig.pass(2s, "12,500 leases among a million expire together, each with a waiter");
}

void many_clients(Stopwatch& stopwatch) {
  Rig rig(stopwatch, 0);
  for (std::uint64_t i = 1; i <= Limits{}.max_clients; ++i) {
    rig.send(Register{{i}}, "register, up to a million clients");
  }
  const Bytes name = long_name(0);
  rig.send(Write{{1}, {1}, {}, Acquire{name, {}, {1h, kExclusive, Bytes(kMaxValue, 'v')}}});
  for (std::uint64_t client = 2; client < 2000; ++client) {
    for (std::uint64_t number = kMaxInFlight; number > 0; --number) {
      rig.send(Write{{client}, {number}, {}, Acquire{name, {}, {1s}}},
               "store one of 256 long results, in reverse order");
    }
    if (client % 2 == 0) rig.send(Goodbye{{client}}, "goodbye, with 256 long results");
  }
  rig.pass(Limits{}.client_idle + 1min, "a million clients are evicted, some with 256 results");
}

void scheduling(Stopwatch& stopwatch) {
  constexpr std::size_t kOutsider = kShared;
  Rig rig(stopwatch, kShared + 1);
  rig.machine.configure(first_config({.max_ttl = 24h}));
  const Terms terms{1h, kShared, Bytes(kMaxValue, 'v')};
  for (std::size_t n = 0; n < 100; ++n) {
    const Bytes name = long_name(n);
    std::vector<Handle> leases;
    for (std::size_t client = 0; client < kShared; ++client) {
      leases.push_back(handle_of(rig.write(client, Acquire{name, {}, terms})));
    }
    const auto time = [&](const Operation& operation, const std::string& what) {
      rig.write(kOutsider, operation, what + ", on a name with 1000 holders");
    };
    time(Conditional{{name, leases[0].token}, SetValue{leases[1], terms.value}},
         "set_value if held");
    time(HandOff{leases[500]}, "hand_off");
    time(Adopt{leases[500], {1}}, "adopt after that");
    time(Adopt{leases[501], {1}}, "adopt without it");
    time(Cordon{name, Bytes(kMaxReason, 'r')}, "cordon");
    time(Uncordon{name}, "uncordon");
    time(Preempt{{name, {}, {1s}, 1h}}, "preempt them all");
  }
}

void largest_gangs(Stopwatch& stopwatch) {
  for (const std::size_t length : {std::size_t{20}, kMaxName}) {
    Rig rig(stopwatch, 1);
    rig.machine.configure(first_config({.max_ttl = 24h}));
    for (std::size_t i = 0; i < 1'000'000; ++i) rig.write(0, Acquire{long_name(i, 19), {}, {1h}});
    const auto what = [&](const char* step) {
      return fmt::format("a gang of 16,384 names of {} bytes: {}", length, step);
    };
    std::vector<Bytes> names(kMaxGang);
    for (std::size_t i = 0; i < names.size(); ++i) names[i] = long_name(i, length);
    GangPlan plan;
    std::ignore = plan_gang(names, plan);
    const Handle lease = handle_of(rig.write(0, Acquire{"job", {}, {1h}}));
    rig.write(0, GangStep{lease, plan.digest, GangStep::Begin{plan.size}});
    for (const auto& part : plan.parts)
      rig.write(0, GangStep{lease, plan.digest, part}, what("add 64"));
    rig.pass(length == kMaxName ? 200ms : 80ms, what("join"));
    rig.write(0, GangStep{lease, plan.digest, GangStep::Confirm{}}, what("confirm"));
    rig.pass(length == kMaxName ? 200ms : 80ms, what("grant"));
    for (const auto& part : plan.parts) rig.send(ReadGang{"job", part.first}, what("read 64"));
    rig.write(0, Renew{lease}, what("renew"));
    rig.write(0, Release{lease}, what("release"));
    rig.pass(length == kMaxName ? 200ms : 80ms, what("dissolve"));
  }
}

Handle wait_as_gang(Rig& rig, const Bytes& name, const GangPlan& plan, Millis ttl) {
  const Handle lease = handle_of(rig.write(0, Acquire{name, {}, {ttl}}));
  rig.write(0, GangStep{lease, plan.digest, GangStep::Begin{plan.size, 1h}});
  for (const auto& part : plan.parts) rig.write(0, GangStep{lease, plan.digest, part});
  return lease;
}

void dead_gangs(Stopwatch& stopwatch) {
  for (const std::size_t gangs : {1000, 20'000, 200'000}) {
    Rig rig(stopwatch, 1);
    rig.machine.configure(first_config({.max_ttl = 24h}));
    GangPlan plan;
    std::ignore = plan_gang(std::vector<Bytes>{"machine"}, plan);
    for (std::size_t i = 0; i < gangs; ++i) wait_as_gang(rig, long_name(i, 20), plan, 1s);
    rig.pass(1s);
    rig.write(0, Acquire{"machine", {}, {1s}}, fmt::format("acquire behind {} dead gangs", gangs));
  }
  Rig rig(stopwatch, 1);
  rig.machine.configure(first_config({.max_ttl = 24h}));
  std::vector<Bytes> names(kMaxGang);
  for (std::size_t i = 0; i < names.size(); ++i) names[i] = long_name(i, 20);
  GangPlan plan;
  std::ignore = plan_gang(names, plan);
  rig.write(0, GangStep{wait_as_gang(rig, "dead", plan, 1s), plan.digest, GangStep::Confirm{}});
  const GangStep confirm{wait_as_gang(rig, "next", plan, 1h), plan.digest, GangStep::Confirm{}};
  rig.pass(1s);
  for (int i = 0; i < 10; ++i) rig.write(0, confirm, "confirm the largest gang behind a dead one");
}

void commit(Rig& rig, const Commit& commit, const std::string& what = {}) {
  Bytes rest = wire::encode(commit);
  std::uint8_t parts = 0;
  for (; rest.size() > kMaxCommitPart; rest.erase(0, kMaxCommitPart)) {
    rig.write(0, RecordWrite{"s", RecordWrite::Stage{{}, parts++, rest.substr(0, kMaxCommitPart)}},
              what.empty() ? what : "stage a part");
  }
  std::get<Committed>(rig.write(0, RecordWrite{"s", RecordWrite::Finish{{}, parts, rest}}, what));
}

void full_space(Stopwatch& stopwatch) {
  constexpr std::size_t kKeys = 80'000;
  Rig rig(stopwatch, 1);
  rig.machine.configure(first_config({.max_ttl = 24h}));
  rig.write(0, RecordWrite{"s", RecordWrite::Add{{.rate = kUnlimited}}});
  std::mt19937_64 random;
  const auto key = [&] { return fmt::format("cluster/jobs/{:012}", random() % kKeys); };
  const Bytes value(100, 'v');
  for (std::size_t i = 0; i < 4 * kKeys; ++i) {
    commit(rig, {.changes = {Commit::Put{key(), value}}},
           i > 3 * kKeys ? "put 100 bytes, in a space that is at its quota" : "");
  }
  const auto space = [&] {
    return std::get<Spaces>(rig.send(RecordRead{"s", RecordRead::Describe{}})).spaces[0];
  };
  for (int i = 0; i < 2000; ++i) {
    const RecordRevision old = space().floor + random() % 1000;
    rig.send(RecordRead{"s", RecordRead::List{{key()}, {}, 0, 0}}, "get a record");
    rig.send(RecordRead{"s", RecordRead::List{{key(), 0}, {}, 0, 0}}, "list a page of records");
    rig.send(RecordRead{"s", RecordRead::List{{key(), 0}, old, 0, 0}}, "the same, at the floor");
    rig.send(RecordRead{"s", RecordRead::Changes{{"", 0}, old}}, "watch a page of records");
  }
  for (int i = 0; i < 50; ++i) {
    const auto nth = [&](int n) { return fmt::format("cluster/jobs/{:012}", 1024 * i + n); };
    commit(rig, {.changes = {Commit::Delete{{nth(0), nth(1024)}}}}, "delete 1,024 records");
    commit(rig, {.changes = {Commit::Put{"large", Bytes(kMaxRecordValue, 'v')}}}, "put 64 KiB");
    Commit many;
    for (int n = 0; n < 1024; ++n) many.changes.emplace_back(Commit::Put{nth(n), "v"});
    commit(rig, many, "put 1,024 records");
  }
  rig.write(0, RecordWrite{"s", RecordWrite::Compact{space().revision}});
  rig.pass(2s, "the history of a full space is freed");
}

}  // namespace
}  // namespace tidelock::leases

int main(int argc, char** argv) {
  using namespace tidelock::leases;
  // As in a replica, memory that is freed stays mapped. So only the first run has page faults.
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, -1);
  const std::string only = argc > 2 ? argv[2] : "";
  const int runs = argc > 1 ? std::stoi(argv[1]) : 4;
  fmt::print("{:66} {:>8} {:>8} {:>5}\n", "us", "median", "worst", "cost");
  for (const auto& [name, scenario] : {std::pair{"full_table", &full_table},
                                       {"long_names", long_names},
                                       {"crowded_names", crowded_names},
                                       {"long_line", long_queue},
                                       {"dying_fleet", dying_fleet},
                                       {"many_clients", many_clients},
                                       {"scheduling", scheduling},
                                       {"largest_gangs", largest_gangs},
                                       {"dead_gangs", dead_gangs},
                                       {"full_space", full_space}}) {
    if (!only.empty() && only != name) continue;
    Stopwatch stopwatch;
    for (int run = 0; run < runs; ++run, stopwatch.next_run()) scenario(stopwatch);
    stopwatch.report();
  }
}
