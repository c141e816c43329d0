#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <map>
#include <random>

#include "base/error.h"
#include "support/temp_folder.h"
#include "trail/query.h"
#include "trail/recorder.h"

namespace tidelock::trail {
namespace {

using testing::HasSubstr;
using Kind = Change::Kind;

constexpr WallTime kStart = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8) + 3h;

// A cluster of exclusive leases, in which each change takes two seconds.
struct Cluster final : Source {
  Result<leases::Actions> actions(std::uint64_t after) override {
    leases::Actions page{.revision = {history.size()}, .date = now};
    for (const leases::Action& action : done) {
      if (action.number > after) page.actions.push_back(action);
    }
    return page;
  }
  Result<leases::Actions> older_actions(std::uint64_t after) override {
    const auto next = std::ranges::upper_bound(older, after, {}, &leases::Action::number);
    return next != older.end() ? leases::Actions{{*next}, true} : leases::Actions{};
  }
  Result<Changes> changes(Revision after, bool) override {
    if (after < forgotten) return Failure{Failure::Code::kHistoryGone};
    Changes news{.through = after};
    while (news.through < history.size() && news.changes.size() < 3) {
      news.changes.push_back(history[news.through++]);
    }
    return news;
  }
  Result<std::optional<Revision>> revision_covering(Revision) override {
    return owes_changes ? std::nullopt : std::optional(history.size());
  }
  Result<Page> names(const std::string& after) override {
    const auto next = holders.upper_bound(after);
    if (next == holders.end()) return Page{};
    return Page{{{next->first, 1, 0, {next->second}}}, next->first};
  }

  void flip(const std::string& name, const std::string& value = "") {
    const Actor by{"p" + std::to_string(history.size() + 1), "10.0.0.7", now += 2s};
    const auto [held, is_new] =
        holders.try_emplace(name, Holder{.token = history.size() + 1, .value = value, .by = by});
    history.push_back({history.size() + 1, is_new ? Kind::kGranted : Kind::kReleased, name,
                       held->second.token, 0, value, by});
    if (!is_new) holders.erase(held);
  }
  void update(const std::string& name, const std::string& principal, bool adopts,
              const std::string& value = "") {
    const Actor by{principal, "10.0.0.8", now += 2s};
    Holder& holder = holders.at(name);
    history.push_back(
        {history.size() + 1, Kind::kUpdated, name, holder.token, 0, value, by, false, !adopts});
    holder.value = value;
    if (adopts) holder.by = by;
  }
  [[nodiscard]] Token holder_at(const std::string& name, WallTime time) const {
    Token token = 0;
    for (const Change& change : history) {
      if (change.name == name && change.by.time <= time)
        token = change.kind == Kind::kGranted ? change.token : 0;
    }
    return token;
  }

  WallTime now = kStart;
  std::vector<Change> history;
  Revision forgotten = 0;
  bool owes_changes = false;
  std::map<std::string, Holder> holders;
  std::vector<leases::Action> done;
  std::vector<leases::Action> older;
};

class Trail : public testing::Test {
 protected:
  void restart() {
    recorder.reset();
    recorder = std::make_unique<Recorder>(cluster, directory, "", retention);
  }
  void catch_up() {
    cluster.now += 2s;
    do {
      ASSERT_FALSE(recorder->step());
    } while (!recorder->caught_up());
    recorder->finish();
  }
  [[nodiscard]] Path last_file() const {
    return file_path(directory, file_numbers(directory).back());
  }
  [[nodiscard]] std::vector<Json> lines_with(const std::string& text) const {
    std::vector<Json> found;
    for (const std::uint64_t number : file_numbers(directory)) {
      std::ifstream in(file_path(directory, number));
      for (std::string line; std::getline(in, line);) {
        const Json json = Json::parse(line);
        if (line.find(text) != std::string::npos) found.push_back(json);
      }
    }
    return found;
  }
  [[nodiscard]] std::string principal_at(const std::string& name, WallTime time) const {
    const std::vector found = history_of(directory, name).at(time);
    EXPECT_EQ(found.size(), 1);
    return found.at(0).holder.value("principal", "");
  }
  // Returns how many of the moments between two changes the trail covers.
  int check_answers(const std::string& name) {
    const NameHistory history = history_of(directory, name);
    int covered = 0;
    for (WallTime time = kStart + 1s; time < cluster.now; time += 2s) {
      const std::vector found = history.at(time);
      const Token truth = cluster.holder_at(name, time);
      EXPECT_LE(found.size(), 1);
      for (const Tenure& tenure : found) EXPECT_EQ(tenure.holder["token"], truth);
      if (!history.covers(time)) continue;
      ++covered;
      EXPECT_EQ(found.size(), truth != 0 ? 1 : 0) << name << " " << leases::time_text(time);
      for (const Tenure& tenure : found) EXPECT_TRUE(tenure.holder.contains("principal"));
    }
    return covered;
  }

  support::TempFolder folder;
  Path directory = folder.path() / "trail";
  Cluster cluster;
  Retention retention;
  std::unique_ptr<Recorder> recorder;
};

TEST_F(Trail, SaysWhoHeldANameAtATimeEvenIfTheyGotItBeforeTheTrailBegan) {
  cluster.flip("old");
  restart();
  catch_up();
  cluster.flip("new");
  cluster.flip("new");
  catch_up();
  EXPECT_EQ(history_of(directory, "old").at(kStart + 7s).at(0).json()["principal"], "p1");
  EXPECT_EQ(history_of(directory, "new").at(kStart + 7s).at(0).json().dump(),
            R"({"token":2,"principal":"p2","host":"10.0.0.7","from":"2027-01-08T03:00:06.000Z",)"
            R"("until":"2027-01-08T03:00:08.000Z","ended":"released"})");
  EXPECT_EQ(check_answers("new"), 3);  // From 4 s to 10 s.
  EXPECT_FALSE(history_of(directory, "old").covers(kStart + 1min));
}

TEST_F(Trail, NeverGivesAWrongAnswerThroughCrashesGapsAndRotation) {
  retention = {.file_bytes = 3000, .total_bytes = 40'000};
  int covered = 0;
  for (unsigned seed = 0; seed < 8; ++seed) {
    std::mt19937 random(seed);
    cluster = {};
    directory = folder.path() / std::to_string(seed);
    restart();
    catch_up();
    for (int step = 0; step < 600; ++step) {
      const auto draw = random() % 200;
      if (draw < 110) cluster.flip("n" + std::to_string(random() % (1 + random() % 8)));
      if (draw >= 110 && draw < 195) std::ignore = recorder->step();
      if (draw == 195) cluster.forgotten = cluster.history.size();
      if (draw < 196) continue;
      resize_file(last_file(), file_size(last_file()) * (50 + random() % 50) / 100);
      restart();
    }
    catch_up();
    for (int name = 0; name < 8; ++name) covered += check_answers("n" + std::to_string(name));
    Revision last = 0;
    for (const Json& line : lines_with(R"("revision":)")) {
      if (line.contains("change")) {
        EXPECT_EQ(line["revision"], last + 1);
      }
      last = line["revision"];
    }
  }
  EXPECT_GT(covered, 4000);
}

// Each line of an answer, against the record of what happened to its token.
void check_against_history(const Tenure& tenure, const Cluster& cluster, const std::string& name) {
  const Json line = tenure.json();
  const auto is = [&](const Change& change, const char* key) {
    return change.token == line["token"] &&
           line.value(key, "") == leases::time_text(change.by.time);
  };
  const auto has = [&](auto holds) { return std::ranges::any_of(cluster.history, holds); };
  const auto held = cluster.holders.find(name);
  const bool lasts = held != cluster.holders.end() && held->second.token == line["token"];
  const std::string ended = line.value("ended", "");
  EXPECT_TRUE(!ended.empty() || lasts) << line;
  EXPECT_TRUE(ended.empty() || ended == "unknown" || has([&](const Change& change) {
                const bool adopts = change.kind == Kind::kUpdated && !change.keeps_actor;
                return is(change, "until") &&
                       (ended == "updated" ? adopts : change.kind == Kind::kReleased);
              }))
      << line;
  EXPECT_TRUE(!line.contains("from") || has([&](const Change& change) {
    return is(change, "from") && !change.keeps_actor && change.by.principal == line["principal"];
  })) << line;
}

TEST_F(Trail, EveryLineIsTrueAndAnAnswerThatLacksAHolderSaysSo) {
  retention.file_bytes = 3000;
  std::map<bool, int> by_completeness;
  for (unsigned seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    cluster = {};
    directory = folder.path() / std::to_string(seed);
    restart();
    catch_up();
    for (int step = 0; step < 300; ++step) {
      const auto draw = random() % 400;
      const std::string name = "n" + std::to_string(random() % 3);
      if (draw < 40 || (draw < 200 && !cluster.holders.contains(name))) {
        cluster.flip(name, "first");
      } else if (draw < 200) {
        cluster.update(name, "u" + std::to_string(step), draw < 55, std::to_string(step));
      } else if (draw < 398) {
        std::ignore = recorder->step();
      } else if (draw == 398) {
        cluster.forgotten = cluster.history.size();
      } else if (const std::vector numbers = file_numbers(directory); numbers.size() > 2) {
        remove(file_path(directory, numbers[1 + random() % (numbers.size() - 2)]));
      }
    }
    catch_up();
    catch_up();
    for (const std::string name : {"n0", "n1", "n2"}) {
      const NameHistory history = history_of(directory, name);
      for (const Tenure& tenure : history.tenures) check_against_history(tenure, cluster, name);
      const auto lasts = [](const Tenure& tenure) { return !tenure.json().contains("ended"); };
      EXPECT_EQ(std::ranges::count_if(history.tenures, lasts), cluster.holders.count(name));
      const auto holders = std::ranges::count_if(cluster.history, [&](const Change& change) {
        return change.name == name && change.kind != Kind::kReleased && !change.keeps_actor;
      });
      ++by_completeness[history.is_complete()];
      EXPECT_TRUE(!history.is_complete() || std::ssize(history.tenures) == holders);
      for (const Change& change : cluster.history) {
        if (change.name != name || !history.covers(change.by.time + 1s)) continue;
        for (const Tenure& tenure : history.at(change.by.time + 1s)) {
          EXPECT_EQ(tenure.holder.value("value", change.value), change.value);
        }
      }
    }
  }
  EXPECT_GT(by_completeness[true], 20);
  EXPECT_GT(by_completeness[false], 20);
}

TEST_F(Trail, ARunningRecorderListsAgainOnceAFileSinceItsListingIsMoved) {
  cluster.flip("steady");
  restart();
  catch_up();
  restart();
  catch_up();
  remove(file_path(directory, 1));
  EXPECT_FALSE(history_of(directory, "steady").is_complete());
  catch_up();
  catch_up();
  EXPECT_THAT(history_of(directory, "steady").tenures, testing::SizeIs(1));
  EXPECT_TRUE(history_of(directory, "steady").is_complete());
}

TEST_F(Trail, AListingThatIsAheadOfTheChangesSaysNothingOfEarlierTimes) {
  cluster.flip("a");
  cluster.flip("went");
  restart();
  ASSERT_FALSE(recorder->step());
  for (int i = 0; i < 30; ++i) cluster.flip("busy");
  cluster.flip("went");
  cluster.flip("came");
  for (int i = 0; i < 4; ++i) ASSERT_FALSE(recorder->step());
  cluster.forgotten = cluster.history.size();
  catch_up();
  EXPECT_EQ(check_answers("went"), 0);
  EXPECT_EQ(check_answers("came"), 0);
}

TEST_F(Trail, CoversNoTimeWhoseHolderItCannotName) {
  cluster.flip("a");
  cluster.flip("m");
  restart();
  ASSERT_FALSE(recorder->step());
  cluster.flip("m");  // Released before the listing reaches it.
  const WallTime released = cluster.now;
  catch_up();
  const NameHistory history = history_of(directory, "m");
  EXPECT_EQ(history.at(released - 1s).size(), 1);
  EXPECT_FALSE(history.covers(released - 1s));
  EXPECT_TRUE(history.covers(released + 1s));
}

TEST_F(Trail, CoversNoTimeWhoseChangesAreStillOwed) {
  cluster.flip("member");
  restart();
  catch_up();
  const WallTime released = cluster.now += 2s;
  cluster.owes_changes = true;
  cluster.flip("other");
  ASSERT_FALSE(recorder->step());
  restart();
  catch_up();
  EXPECT_FALSE(history_of(directory, "member").covers(released + 1s));

  cluster.flip("member");
  cluster.history.back().by.time = released;
  cluster.owes_changes = false;
  catch_up();
  EXPECT_TRUE(history_of(directory, "member").covers(released + 1s));
  EXPECT_THAT(history_of(directory, "member").at(released + 1s), testing::IsEmpty());
}

TEST_F(Trail, WhoeverSetsAValueDoesNotBecomeTheHolder) {
  cluster.flip("m");
  restart();
  catch_up();
  cluster.update("m", "scheduler", /*adopts=*/false);
  catch_up();
  EXPECT_EQ(principal_at("m", cluster.now - 1s), "p1");
  cluster.update("m", "heir", /*adopts=*/true);
  catch_up();
  EXPECT_EQ(principal_at("m", cluster.now - 1s), "heir");
}

TEST_F(Trail, AnAdopterIsTheHolderAfterAGapThatHidTheAdoption) {
  cluster.flip("m");
  restart();
  catch_up();
  catch_up();
  const WallTime before = cluster.now - 1s;
  cluster.update("m", "heir", /*adopts=*/true);
  cluster.forgotten = cluster.history.size();
  catch_up();
  catch_up();
  EXPECT_EQ(principal_at("m", before), "p1");
  EXPECT_EQ(principal_at("m", cluster.now - 1s), "heir");
}

TEST_F(Trail, AnAdopterThatIsListedEarlyWasNotTheHolderBeforeItsAdoption) {
  cluster.flip("a");
  cluster.flip("m");
  restart();
  ASSERT_FALSE(recorder->step());
  for (int i = 0; i < 30; ++i) cluster.flip("busy");
  cluster.update("m", "heir", /*adopts=*/true);
  catch_up();
  EXPECT_EQ(principal_at("m", kStart + 9s), "");
  EXPECT_EQ(principal_at("m", cluster.now - 1s), "heir");
}

TEST_F(Trail, StaysWithinItsSizeAndStillShowsALeaseThatNeverChanged) {
  retention = {.file_bytes = 2000, .total_bytes = 20'000};
  restart();
  cluster.flip("steady");
  for (int i = 0; i < 200; ++i) {
    cluster.flip("busy");
    catch_up();
  }
  EXPECT_LE(file_numbers(directory).size(), 12);
  EXPECT_GT(check_answers("steady"), 20);
}

TEST_F(Trail, MarksGapsAndCoversNeitherThoseNorAMissingFile) {
  restart();
  catch_up();
  cluster.flip("m");
  cluster.flip("m");
  cluster.forgotten = 1;
  catch_up();
  EXPECT_EQ(lines_with("gap_in_changes").size(), 1);
  EXPECT_FALSE(history_of(directory, "m").covers(kStart + 5s));
  restart();
  cluster.flip("m");
  const WallTime held = cluster.now + 1s;
  cluster.flip("m");
  catch_up();
  EXPECT_TRUE(history_of(directory, "m").covers(held));
  const Path lost = last_file();
  restart();
  catch_up();
  remove(lost);
  EXPECT_FALSE(history_of(directory, "m").covers(held));
}

TEST_F(Trail, HasEachActionOnceAndMarksThoseThatItMissed) {
  const auto act = [&](std::uint64_t number) {
    cluster.done = {{number, "set-limit", "", "", {"operator", "", cluster.now}}};
    restart();
    catch_up();
    catch_up();
  };
  act(1);
  act(2);
  EXPECT_THAT(lines_with("gap_in_actions"), testing::IsEmpty());
  act(4);
  act(4);  // Another cluster's.
  EXPECT_EQ(lines_with("gap_in_actions").size(), 2);
  EXPECT_EQ(lines_with("set-limit").size(), 4);
}

TEST_F(Trail, HasTheClusterKeysActionsFromWithinAGapOnceEach) {
  cluster.done = {{1, "set-limit"}};
  restart();
  catch_up();
  cluster.older = {{1, "set-limit"}, {2, "set-limit"}, {5, "set-limit"}, {6, "set-limit"}};
  cluster.done = {{9, "set-limit"}};
  for (int crashes = 0; crashes < 2; ++crashes) {
    ASSERT_FALSE(recorder->step());
    restart();
  }
  catch_up();
  std::vector<int> numbers;
  for (const Json& line : lines_with("set-limit")) numbers.push_back(line["number"]);
  EXPECT_THAT(numbers, testing::ElementsAre(1, 2, 5, 6, 9));
  EXPECT_EQ(lines_with("gap_in_actions").size(), 2);
}

TEST_F(Trail, GoesOnFromItsNewestFileThoughAStartFoundTheDiskFull) {
  restart();
  catch_up();
  restart();
  const auto step_on_a_full_disk = [&] {
    const rlimit no_bytes{};
    ::setrlimit(RLIMIT_FSIZE, &no_bytes);
    std::signal(SIGXFSZ, [](int) { std::_Exit(ENOSPC); });
    std::ignore = recorder->step();
  };
  EXPECT_EXIT(step_on_a_full_disk(), testing::ExitedWithCode(ENOSPC), "");
  cluster.flip("m");
  cluster.flip("m");
  while (file_numbers(directory).size() > 1)
    remove(file_path(directory, file_numbers(directory)[0]));

  restart();
  catch_up();
  EXPECT_EQ(lines_with(R"("change":)").size(), 2);
}

TEST_F(Trail, KeepsAnyNameAndValueAsText) {
  restart();
  catch_up();
  cluster.flip("a\"\\", "\n{\"change\":\"granted\",\"name\":\"b\",\"token\":9}");
  cluster.flip("c", "\xff");
  catch_up();
  EXPECT_EQ(history_of(directory, "a\"\\").tenures.at(0).holder["value"], cluster.history[0].value);
  EXPECT_TRUE(history_of(directory, "b").tenures.empty());
  EXPECT_EQ(history_of(directory, "c").tenures.at(0).holder["value_base64"], "/w==");
}

TEST_F(Trail, RefusesASecondWriterAndAnotherPrefix) {
  restart();
  catch_up();
  const auto open = [&] { const Recorder second(cluster, directory, "machine/", retention); };
  EXPECT_THAT(open, testing::ThrowsMessage<Error>(HasSubstr("another `tidelock audit`")));
  recorder.reset();
  EXPECT_THAT(open, testing::ThrowsMessage<Error>(HasSubstr("follow the prefix")));
}

TEST(TrailTimes, ATimeOfDayIsTheLastOneBeforeNow) {
  EXPECT_EQ(parse_time("2027-01-08T04:12:00.5+01:00", {}), kStart + 12min + 500ms);
  EXPECT_EQ(parse_time("02:59Z", kStart), kStart - 1min);
  EXPECT_EQ(parse_time("03:12Z", kStart), kStart + 12min - 24h);
  EXPECT_TRUE(parse_time("03:12", kStart));
  EXPECT_TRUE(parse_time("2027-01-08 03:12:30", kStart));
  for (const char* bad : {"", "noon", "25:00", "infinite-future"})
    EXPECT_FALSE(parse_time(bad, kStart));
}

}  // namespace
}  // namespace tidelock::trail
