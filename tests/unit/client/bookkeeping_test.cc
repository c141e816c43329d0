// The connection's two containers, each against a plain model.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <vector>

#include "client/call_table.h"
#include "client/timer.h"

namespace tidelock::client {
namespace {

TEST(CallTable, AgreesWithAMapThroughBacklogsAndStragglers) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  CallTable<std::uint64_t> table;
  std::map<std::uint64_t, std::uint64_t> model;
  std::uint64_t last = 0;
  for (int step = 0; step < 100'000; ++step) {
    if (random() % 100 < (step / 5000 % 2 == 0 ? 60U : 25U)) {
      last += 1 + random() % 8 / 7;
      table.add({last}) = model[last] = random();
      continue;
    }
    const std::uint64_t oldest = model.empty() ? 0 : model.begin()->first;
    const std::uint64_t id = random() % 2 == 0 ? oldest : oldest + random() % (last - oldest + 3);
    const auto expected = model.extract(id);
    ASSERT_EQ(table.find({id}) != nullptr, !expected.empty());
    ASSERT_EQ(table.take({id}), expected ? std::optional(expected.mapped()) : std::nullopt);
    ASSERT_EQ(table.empty(), model.empty());
    if (step % 50 != 0) continue;
    using Rows = std::vector<std::pair<std::uint64_t, std::uint64_t>>;
    Rows rows;
    for (const auto& [each, value] : table) rows.emplace_back(each.value, value);
    ASSERT_EQ(rows, Rows(model.begin(), model.end()));
    rows.clear();
    for (const auto& [each, value] : table.between({id}, {id + 9})) {
      rows.emplace_back(each.value, value);
    }
    ASSERT_EQ(rows, Rows(model.upper_bound(id), model.upper_bound(id + 9)));
  }
}

TEST(CallTable, FindsRowsThatAreAddedAfterItsHolesWereClosedThoughIdsHaveGaps) {
  for (std::uint64_t stragglers = 40; stragglers < 60; ++stragglers) {
    CallTable<std::uint64_t> table;
    std::uint64_t last = 0;
    for (std::uint64_t i = 0; i < stragglers; ++i) table.add({last += 10'000});
    for (int i = 0; i < 300; ++i) {
      const std::uint64_t first = last + 1;
      for (const std::uint64_t id : {first, first + 1, last = first + 9}) table.add({id}) = id;
      for (const std::uint64_t id : {first + 1, first, last}) ASSERT_EQ(table.take({id}), id);
    }
  }
}

TEST(Schedule, FiresOnlyTheLastSettingEarliestFirstAndTiesInOrder) {
  std::mt19937_64 random(2);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Schedule schedule;
  std::vector<std::size_t> fired;
  std::deque<Timer> timers;
  for (std::size_t i = 0; i < 100; ++i) {
    timers.emplace_back(schedule, [&fired, i](Instant) { fired.push_back(i); });
  }
  std::multimap<Instant, std::size_t> model;
  for (Instant now; now < Instant(3s); now += 1ms) {
    for (int sets = 0; sets < 10; ++sets) {
      const std::size_t i = random() % timers.size();
      std::erase_if(model, [&](const auto& entry) { return entry.second == i; });
      const Instant when = random() % 4 == 0 ? kNever : now + 1ms * static_cast<int>(random() % 90);
      timers[i].set(when);
      if (when != kNever) model.emplace(when, i);
    }
    ASSERT_EQ(schedule.next(), model.empty() ? kNever : model.begin()->first);
    std::vector<std::size_t> due;
    for (; !model.empty() && model.begin()->first <= now; model.erase(model.begin())) {
      due.push_back(model.begin()->second);
    }
    schedule.run(now);
    ASSERT_EQ(std::exchange(fired, {}), due);
  }
}

TEST(Schedule, AmongManyTimersTheCancelledNeverFireAndTheOthersFireOnTime) {
  Schedule schedule;
  std::vector<Instant> fired;
  std::vector<Instant> expected;
  std::deque<Timer> timers;
  for (int i = 0; i < 3000; ++i) {
    timers.emplace_back(schedule, [&](Instant now) { fired.push_back(now); }).set(Instant(1ms * i));
  }
  for (int i = 0; i < 3000; ++i) {
    i % 3 == 2 ? expected.push_back(Instant(1ms * i)) : timers[i].set(kNever);
  }

  for (Instant now = schedule.next(); now != kNever; now = schedule.next()) schedule.run(now);
  EXPECT_EQ(fired, expected);
}

}  // namespace
}  // namespace tidelock::client
