#include "tidelock/records.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <future>

#include "api/administrator.h"
#include "unit/api/loopback_service.h"

namespace tidelock {
namespace {

struct ApiRecords : ::testing::Test {
  using Code = Failure::Code;

  ApiRecords() { manage(leases::RecordWrite::Add{{.rate = 1'000'000'000}}); }

  void manage(decltype(leases::RecordWrite::step) step) const {
    const config::Config config = config::load(service.config_file);
    api::Administrator admin(config, seal::read_principal_key(config.client_key), 60s);
    admin.change_space({"jobs", std::move(step)}).wait().value();
  }
  [[nodiscard]] std::vector<std::string> keys_in(KeyRange range, ListOptions options = {}) const {
    std::vector<std::string> keys;
    const Records list = jobs.list(std::move(range), options).wait().value();
    for (const Record& record : list.records) keys.push_back(record.key);
    if (list.more) keys.emplace_back("...");
    return keys;
  }

  testing::LoopbackService service;
  Client ada{{.config_file = service.config_file, .retry_for = 60s}};
  Space jobs = ada.space("jobs");
};

TEST_F(ApiRecords, ASwapAndAConditionFailWithTheirOwnCodes) {
  EXPECT_FALSE(jobs.get("k").wait().value());
  const Token made = jobs.put("k", "one", {.if_revision = 0}).wait()->revision;
  EXPECT_EQ(jobs.put("k", "two", {.if_revision = 0}).wait().failure().code, Code::kConflict);
  Lease term = ada.acquire("leader").wait().value();
  const Condition held{"leader", term.token()};
  const Token swapped = jobs.put("k", "two", {made, held}).wait()->revision;
  EXPECT_EQ(jobs.erase("k", {made}).wait().failure().code, Code::kConflict);
  term.release().wait().value();
  EXPECT_EQ(jobs.erase("k", {swapped, held}).wait().failure().code, Code::kConditionFailed);

  const Record record = jobs.get("k").wait().value().value();
  EXPECT_EQ(std::tuple(record.value, record.revision, record.created, record.version),
            std::tuple("two", swapped, made, 2));
  EXPECT_EQ(jobs.erase("k", {swapped}).wait()->deleted, 1);
  EXPECT_EQ(jobs.list(KeyRange::all(), {.at = made}).wait()->records.at(0).value, "one");
}

TEST_F(ApiRecords, ValuesOfEverySizeComeBackWhole) {
  Lease term = ada.acquire(std::string(255, 'n'), {.ttl = 10min}).wait().value();
  const std::string key(1024, '\xff');
  for (const std::size_t size : {0, 580, 590, 600, 840, 850, 1010, 1020, 1700, 65'536}) {
    std::string value;
    while (value.size() < size) value += static_cast<char>(value.size() % 251);
    for (const std::string& name : {std::string("k"), key}) {
      jobs.put(name, value, {.if_held = {{std::string(255, 'n'), term.token()}}}).wait().value();
      EXPECT_EQ(jobs.get(name).wait().value().value().value, value);
    }
  }
  EXPECT_EQ(keys_in(KeyRange::prefix(key)).size(), 1);
}

TEST_F(ApiRecords, TheSlicesOfLargeGetsDoNotFillTheQueue) {
  jobs.put("k", std::string(65'536, 'v')).wait().value();
  std::vector<decltype(jobs.get("k"))> gets;
  while (gets.size() < 400) gets.push_back(jobs.get("k"));
  auto lease = ada.acquire("printer");
  for (auto& get : gets) ASSERT_EQ(get.wait().value().value().value.size(), 65'536);
  EXPECT_TRUE(lease.wait());
}

TEST_F(ApiRecords, AFullQueueSaysSo) {
  service.deaf = true;
  std::vector<decltype(jobs.get("k"))> gets;
  while (gets.size() < 20'000) gets.push_back(jobs.get("k"));
  EXPECT_THAT(gets.back().wait().failure().message, ::testing::HasSubstr("16384 calls queued"));
  service.deaf = false;
}

TEST_F(ApiRecords, BadCallsAreRefusedWithTheirCause) {
  const auto says = [](auto call, const char* words) {
    const Failure failure = call.wait().failure();
    EXPECT_EQ(failure.code, Code::kInvalid);
    EXPECT_THAT(failure.message, ::testing::HasSubstr(words));
  };
  says(jobs.put("k", std::string(65'537, 'v')), "at most 65536");
  says(jobs.get(""), "key is empty");
  says(jobs.list({"b", "a"}), "ends before");
  says(jobs.list(KeyRange::all(), {.at = ~Token{}}), "above the space's");
  says(jobs.watch(KeyRange::all(), {.interval = 0ms}), "interval");
  says(ada.space("no such").get("k"), "space's name");
  says(ada.space("job").info(), "no space named job");
  says(ada.space("job").put("k", std::string(5000, 'v')), "no space named job");
  says(ada.space("job").watch(KeyRange::all()), "no space named job");
}

TEST_F(ApiRecords, RangesEndWhereTheySayAndALimitTellsOfMore) {
  using ::testing::ElementsAre;
  for (const char* key : {"a", "a/1", "a/2", "a0", "a\xff", "a\xff\xff", "b"}) {
    jobs.put(key, "").wait().value();
  }
  EXPECT_THAT(keys_in(KeyRange::prefix("a/")), ElementsAre("a/1", "a/2"));
  EXPECT_THAT(keys_in(KeyRange::prefix("a\xff")), ElementsAre("a\xff", "a\xff\xff"));
  EXPECT_THAT(keys_in({"a/2", "a\xff"}), ElementsAre("a/2", "a0"));
  EXPECT_THAT(keys_in({"a/2", "a\xff"}, {.limit = 2}), ElementsAre("a/2", "a0"));
  EXPECT_THAT(keys_in({"a0", ""}, {.limit = 1}), ElementsAre("a0", "..."));
  EXPECT_THAT(keys_in({"a", "a"}), ElementsAre());
}

TEST_F(ApiRecords, ALongListAndAWatchAfterItMissNothingWhileAnotherWrites) {
  constexpr int kJobs = 3000;
  for (int first = 0; first < kJobs; first += 500) {
    Commit fill;
    for (int i = first; i < first + 500; ++i) {
      fill.changes.emplace_back(Commit::Put{fmt::format("job/{:04}", i), std::string(100, 'q')});
    }
    jobs.commit(fill).wait().value();
  }
  // Each commit moves one job, so every revision has all of them.
  std::future mover = std::async(std::launch::async, [&] {
    Client bob({.config_file = service.config_file, .retry_for = 60s});
    for (int i = 0; i < 600; ++i) {
      const Commit move{.changes = {Commit::Erase{KeyRange::only(fmt::format("job/{:04}", 5 * i))},
                                    Commit::Put{fmt::format("job/{:04}+", 2999 - 5 * i), "r"}}};
      bob.space("jobs").commit(move).wait().value();
    }
    return bob.space("jobs").put("other", "").wait()->revision;
  });
  const Records list = jobs.list(KeyRange::prefix("job/")).wait().value();
  std::set<std::string> keys;
  for (const Record& record : list.records) keys.insert(record.key);
  RecordWatch watch = jobs.watch(KeyRange::prefix("job/"), {list.revision}).wait().value();
  for (const Token last = mover.get(); watch.revision() < last;) {
    ASSERT_EQ(keys.size(), kJobs);
    const RecordChanges news = watch.next(0ms).wait().value();
    for (const Record& change : news.changes) {
      ASSERT_TRUE(change.deleted() ? keys.erase(change.key) == 1 : keys.insert(change.key).second);
    }
  }
  EXPECT_THAT(keys_in(KeyRange::prefix("job/")), ::testing::ElementsAreArray(keys));
}

TEST_F(ApiRecords, AWatchWaitsForNewsAndSaysWhenItsHistoryIsGone) {
  RecordWatch watch = jobs.watch(KeyRange::only("k"), {.interval = 5ms}).wait().value();
  Pending<RecordChanges> news = watch.next();
  EXPECT_EQ(watch.next().wait().failure().code, Code::kInvalid);
  jobs.put("k2", "").wait().value();
  const Token put = jobs.put("k", "v").wait()->revision;
  EXPECT_EQ(news.wait()->changes.at(0).revision, put);

  jobs.compact(jobs.erase("k").wait()->revision).wait().value();
  EXPECT_EQ(watch.next().wait().failure().code, Code::kHistoryGone);
  EXPECT_EQ(jobs.watch(KeyRange::all(), {put}).wait().failure().code, Code::kHistoryGone);
}

TEST_F(ApiRecords, ACommitWaitsForItsSpacesRateUnlessThatWouldTakeTooLong) {
  manage(leases::RecordWrite::Set{.rate = 200});
  std::vector<Pending<Committed>> puts;
  for (int i = 0; i < 60; ++i) puts.push_back(jobs.put("k", std::string(i * 20, 'v')));
  for (Pending<Committed>& put : puts) EXPECT_TRUE(put.wait());
  EXPECT_EQ(jobs.get("k").wait().value()->version, 60);

  manage(leases::RecordWrite::Set{.rate = 1});
  Commit many;
  for (int i = 0; i < 500; ++i) many.changes.emplace_back(Commit::Put{std::to_string(i)});
  jobs.commit(many).wait().value();
  const Failure failure = jobs.put("k", "").wait().failure();
  EXPECT_EQ(failure.code, Code::kFull);
  EXPECT_THAT(failure.message, ::testing::HasSubstr("over its rate"));
}

TEST_F(ApiRecords, SilenceBeforeTheLastStepIsNotExecutedAndClosingEndsEveryCall) {
  std::optional<Client> bob(std::in_place, ClientOptions{.config_file = service.config_file});
  RecordWatch watch = bob->space("jobs").watch(KeyRange::all(), {.interval = 1h}).wait().value();
  Pending<RecordChanges> news = watch.next(1h);
  bob->space("jobs").put("other", "").wait().value();
  service.deaf = true;
  Pending<Committed> large = bob->space("jobs").put("k", std::string(5000, 'v'));
  Pending<Records> list = bob->space("jobs").list(KeyRange::all());
  bob.reset();
  EXPECT_EQ(large.wait().failure().code, Code::kNotExecuted);
  EXPECT_EQ(list.wait().failure().code, Code::kNotExecuted);
  std::ignore = news.wait();
  EXPECT_EQ(watch.next().wait().failure().code, Code::kInvalid);
  service.deaf = false;
  EXPECT_FALSE(jobs.get("k").wait().value());
}

}  // namespace
}  // namespace tidelock
