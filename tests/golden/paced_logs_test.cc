// Logs in which more falls due than one slot may do. They pin how the lease machine spreads its
// upkeep over slots, which decides revisions, notices and whether a table is full.
#include "golden/samples.h"
#include "golden/transcript.h"

namespace tidelock::leases {
namespace {

INSTANTIATE_TEST_SUITE_P(, GoldenLog,
                         testing::Values(Transcript::Machine::kKept,
                                         Transcript::Machine::kReloaded),
                         [](const auto& mode) { return mode.index == 0 ? "Kept" : "Reloaded"; });

constexpr Secret kSameSecret{7};

// Makes `count` writes in slots of 20, while time stands still.
std::vector<Result> write_many(Transcript& log, Transcript::Client& client, std::size_t count,
                               const std::function<Operation(std::size_t)>& operation) {
  std::vector<Result> results;
  while (results.size() < count) {
    std::vector<Transcript::Call> calls;
    for (std::size_t i = results.size(); i < count && calls.size() < 20; ++i) {
      calls.push_back(Transcript::next_write(client, operation(i)));
    }
    std::ranges::move(log.slot(0s, calls), std::back_inserter(results));
  }
  return results;
}

Acquire numbered(std::string_view prefix, std::size_t i, Millis ttl, Millis wait = {}) {
  return {fmt::format("{}{}", prefix, i), kSameSecret, {ttl}, wait};
}

Handle handle_in(const Result& result) {
  const auto* queued = std::get_if<Queued>(&result);
  return {queued ? queued->waiter : std::get<Granted>(result).token, kSameSecret};
}

// Steps of every size: below one beat of any upkeep, and above the longest catch-up and time step.
void uneven_ticks(Transcript& log) {
  for (const Duration step : std::initializer_list<Duration>{0us, 1us, 30us, 170us, 1ms})
    log.ticks(5, step);
  for (const Duration step : {19ms, 21ms, -5ms, 250ms}) log.slot(step);
}

void watch_to_the_end(Transcript& log, const Transcript::Client& client, const Bytes& prefix) {
  Watch watch{prefix, Revision{}};
  for (bool more = true; more;) {
    const Result result = log.ask(client, watch);
    const auto* changes = std::get_if<Changes>(&result);
    watch.after = changes ? changes->through : std::get<HistoryGone>(result).earliest;
    more = changes == nullptr || changes->more;
  }
}

void list_to_the_end(Transcript& log, const Transcript::Client& client) {
  for (std::optional<Bytes> after = ""; after;) {
    after = std::get<Page>(log.ask(client, List{"", *after})).after;
  }
}

TEST_P(GoldenLog, MassExpiry) {
  constexpr std::size_t kLeases = 12'000;
  Limits limits = golden::kLimits;
  limits.max_leases = kLeases;
  limits.max_changes = 9000;
  Transcript log(limits, GetParam());
  Transcript::Client client = log.connect();
  write_many(log, client, kLeases + 5, [](auto i) { return numbered("old/", i, 1s); });
  log.checkpoint("a full table");
  log.ticks(9, 100ms);
  log.slot(100ms - 1ns);
  uneven_ticks(log);
  list_to_the_end(log, client);
  log.checkpoint("all expire at once");

  const auto grants =
      write_many(log, client, kLeases, [](auto i) { return numbered("new/", i, 1s); });
  watch_to_the_end(log, client, "");
  watch_to_the_end(log, client, "none/");
  log.checkpoint("grants push the expired out");

  // The search for the last few must pass thousands of rows whose deadlines have moved.
  write_many(log, client, kLeases - 40, [&](auto i) {
    return Renew{handle_in(grants[i]), Millis(3000 + log.below(500))};
  });
  log.ticks(9, 100ms);
  for (int i = 0; i < 700; ++i) {
    log.slot(170us);
    log.ask(client, Validate{"new/11999", handle_in(grants.back()).token});
  }
  log.checkpoint("a few expire behind many that were renewed");
  log.ticks(600, 5ms);
  watch_to_the_end(log, client, "new/1");
  log.checkpoint("the rest expire in another order");
  golden::expect_as_recorded("log-mass-expiry.txt", log.text());
}

TEST_P(GoldenLog, ManyWaitersAreCalledAtOnce) {
  constexpr std::size_t kNames = 8000;
  Limits limits = golden::kLimits;
  limits.max_waiters = kNames + 1000;
  Transcript log(limits, GetParam());
  Transcript::Client holder = log.connect(), first = log.connect(), second = log.connect();
  const auto wait = [](auto i) { return numbered("n/", i, 1s, 1min); };
  write_many(log, holder, kNames, wait);
  const auto waiters = write_many(log, first, kNames, wait);
  write_many(log, second, 1005, wait);
  log.checkpoint("a full table of waiters");
  log.ticks(9, 100ms);
  log.slot(100ms - 1ns);
  uneven_ticks(log);
  log.checkpoint("their holders expire");
  write_many(log, first, kNames / 2, [&](auto i) { return Confirm{handle_in(waiters[2 * i])}; });
  log.ticks(200, 3ms);
  log.checkpoint("half confirm, and half miss their turns");
  log.ticks(700, 50ms);
  log.checkpoint("silent waiters lose their places");
  golden::expect_as_recorded("log-many-waiters.txt", log.text());
}

TEST_P(GoldenLog, OneLongNameWithManyHoldersAndALongLine) {
  Transcript log(golden::kLimits, GetParam());
  const Bytes name(200, 'n');
  Transcript::Client admin = log.connect(kOperator);
  std::vector<std::pair<Transcript::Client, Handle>> all;
  for (int i = 0; i < 1700; ++i) {
    Transcript::Client client = log.connect();
    const Terms terms{4s, i == 1300 ? kExclusive : kShared, Bytes(i % 40, 'v')};
    const Handle handle = handle_in(log.write(client, Acquire{name, kSameSecret, terms, 1min}));
    all.emplace_back(client, handle);
  }
  for (const int i : {0, 500, 990}) log.ask(admin, Get{name, all[i].second.token});
  log.checkpoint("a thousand hold, and 700 wait");
  log.write(admin, Revoke{name, all[3].second.token});
  log.write(admin, Revoke{name});
  log.checkpoint("the holders are revoked");
  uneven_ticks(log);
  log.write(admin, ClearWaitQueue{name});
  watch_to_the_end(log, admin, "none/");
  for (int second = 0; second < 10; ++second) {
    for (std::size_t i = 990; i < all.size(); i += 3)
      log.write(all[i].first, Confirm{all[i].second});
    log.ticks(150, 6ms);
    log.ask(admin, Get{name});
    if (second % 3 == 0) log.checkpoint("a third of the waiters poll");
  }
  watch_to_the_end(log, admin, "");
  log.ticks(400, 100ms);
  log.checkpoint("all end");
  golden::expect_as_recorded("log-one-name.txt", log.text());
}

TEST_P(GoldenLog, IdleClientsAreEvicted) {
  Limits limits = golden::kLimits;
  limits.client_idle = 15s;
  limits.max_clients = 3000;
  limits.max_results = 5000;
  Transcript log(limits, GetParam());
  Transcript::Client holder = log.connect();
  const Handle held = handle_in(log.write(holder, numbered("held/", 0, 10min)));
  for (int i = 0; i < 3005; ++i) {
    Transcript::Client client = log.connect();
    for (int write = 0; i % 100 == 0 && write < 260; ++write) {
      const Operation operation = write % 4 == 0 ? Operation(Release{}) : Renew{held};
      log.slot(0s, {Transcript::next_write(client, operation, false)});
    }
  }
  log.checkpoint("full tables of clients and results");
  for (int i = 0; i < 1005; ++i) log.connect(Transcript::kDefaultKey, held);
  for (int i = 0; i < 1005; ++i) log.connect(kOperator);
  log.checkpoint("full reserves for holders and operators");
  log.ticks(159, 100ms);
  for (int i = 0; i < 100; ++i) log.connect();
  uneven_ticks(log);
  log.checkpoint("new clients push the idle out");

  log.ticks(20, 20ms);
  Transcript::Client admin = log.connect(kOperator);
  log.write(admin, Administer{"default", Administer::Rotate{.grace = 1s, .serial = 5}});
  log.ticks(800, 20ms);
  log.checkpoint("clients of a retired key go sooner");
  golden::expect_as_recorded("log-idle-clients.txt", log.text());
}

}  // namespace
}  // namespace tidelock::leases
