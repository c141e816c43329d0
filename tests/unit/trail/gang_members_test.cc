// The real lease machine makes these trails, and the gang's lease decides who held its members.
#include <fstream>
#include <random>

#include "api/ranges.h"
#include "support/temp_folder.h"
#include "trail/query.h"
#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

class TrailOfAGang : public Gangs {
 protected:
  struct Holding {
    WallTime from;
    std::string principal;  // Empty once nobody holds the gang.
    bool in_transfer = false;
  };

  void SetUp() override {
    for (User& user : users) {
      user.hold(fmt::format("who/{}", names.size()));
      names.push_back(changes_after({}).back().by.principal);
    }
    next_moment();
  }

  // Two milliseconds, so that a question can fall between two changes.
  void next_moment() { service.machine.note_date(date += 2ms); }
  void note(std::size_t user, bool in_transfer = false) {
    holder = user;
    truth.push_back({date, names[user], in_transfer});
    next_moment();
  }
  void grant(std::size_t user) {
    Job job(users[user], "job", machines(5000));
    ASSERT_EQ(win(job, "job").size(), 5000);
    lease = job.lease;
    note(user);
  }
  void transfer_to(std::size_t heir) {
    const Token ticket = as<Transferred>(users[holder].write(Transfer{lease, {9}})).ticket;
    note(holder, /*in_transfer=*/true);
    lease = {as<Granted>(users[heir].write(Redeem{{ticket, {9}}, {10}, 1min})).token, {10}};
    note(heir);
  }
  void hand_off_to(std::size_t heir) {
    as<HandedOff>(users[holder].write(HandOff{lease}));
    const Secret secret = users[heir].new_secret();
    lease = {as<Adopted>(users[heir].write(Adopt{lease, secret})).token, secret};
    note(heir);
  }
  void release() {
    users[holder].release(lease);
    truth.push_back({date, ""});
    next_moment();
  }

  std::vector<tidelock::Change> changes_after(Revision after) {
    std::vector<tidelock::Change> all;
    for (Piece piece{.through = position_of(after), .more = true}; piece.more;) {
      piece = as<Piece>(service.send(ReadRange{Subject::kChanges, "", piece.through}));
      std::ranges::move(api::changes_in(piece).changes, std::back_inserter(all));
    }
    return all;
  }

  // Its listing finds no holder, and ends at `listed`.
  void write_trail(const std::string& prefix = "", Revision after = {}, WallTime from = kFirstDate,
                   WallTime listed = kFirstDate) {
    service.pass(1s);
    std::string lines;
    trail::add_mark(lines, trail::kListingBegins, {.prefix = prefix, .time = from});
    for (const tidelock::Change& change : changes_after(after)) {
      if (change.name.starts_with(prefix)) trail::add_change(lines, change);
    }
    trail::add_mark(lines, trail::kListingEnds, {.prefix = prefix, .time = listed});
    trail::add_mark(lines, trail::kProgress, {.prefix = prefix, .time = date + 1s});
    std::ofstream(trail::file_path(folder.path(), 1)) << lines;
  }

  // Returns how many moments the trail covers. It must be right about those.
  std::size_t check(const std::string& member) {
    const trail::NameHistory history = trail::history_of(folder.path(), member);
    std::size_t covered = 0;
    for (const auto& [from, principal, in_transfer] : truth) {
      if (!history.covers(from + 1ms)) continue;
      ++covered;
      const std::vector found = history.at(from + 1ms);
      EXPECT_EQ(found.size(), principal.empty() ? 0 : 1) << member << " at " << time_text(from);
      for (const trail::Tenure& tenure : found) {
        EXPECT_EQ(tenure.holder.value("principal", ""), principal) << tenure.json();
        EXPECT_EQ(tenure.holder.contains("in_transfer"), in_transfer) << tenure.json();
      }
    }
    return covered;
  }

  static constexpr WallTime kFirstDate = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8);
  WallTime date = kFirstDate;
  const Policy holds{{{Right::kHold, ""}}};
  std::array<User, 3> users{user_with(holds), user_with(holds), user_with(holds)};
  std::vector<std::string> names;
  std::size_t holder = 0;
  Handle lease;
  std::vector<Holding> truth;
  support::TempFolder folder;
};

TEST_F(TrailOfAGang, ShowsARedeemerThatReleasesItAtOnce) {
  grant(0);
  const Token first = members("job").at("m/999");
  transfer_to(1);
  release();
  write_trail();
  EXPECT_EQ(check("m/999"), truth.size());
  const std::vector tenures = trail::history_of(folder.path(), "m/999").tenures;
  ASSERT_EQ(tenures.size(), 3);
  EXPECT_EQ(tenures[0].holder["token"], first.value);
  EXPECT_FALSE(tenures[2].holder.contains("token"));
  EXPECT_EQ(tenures[2].holder["gang_token"], lease.token.value);
  EXPECT_EQ(tenures[2].json()["ended"], "released");
}

TEST_F(TrailOfAGang, ShowsEachOfDozensOfHoldersInOneLapAndTheTokenOfTheLast) {
  grant(0);
  for (std::size_t i = 1; i <= 40; ++i) i <= 20 ? hand_off_to(i % 3) : transfer_to(i % 3);
  write_trail();
  EXPECT_EQ(check("m/999"), truth.size());
  EXPECT_EQ(trail::history_of(folder.path(), "m/999").at(date).at(0).holder["token"],
            members("job").at("m/999").value);
}

TEST_F(TrailOfAGang, IsRightThroughRandomLivesOfOneName) {
  std::mt19937 dice(1);
  for (int life = 0; life < 4; ++life) {
    grant(dice() % 3);
    for (int step = 0; step < 30; ++step) {
      const std::size_t other = dice() % 3;
      switch (dice() % 6) {
        case 0:
          transfer_to(other);
          break;
        case 1:
          hand_off_to(other);
          break;
        case 2:
          as<ValueSet>(users[holder].write(SetValue{lease, std::to_string(step)}));
          break;
        case 3:
          as<Busy>(bob.try_acquire("m/999"));
          break;  // This makes the member follow.
        default:
          service.pass(Millis(dice() % 8));
      }
    }
    release();
  }
  write_trail();
  for (const char* member : {"m/0", "m/2500", "m/999"}) EXPECT_EQ(check(member), truth.size());
}

TEST_F(TrailOfAGang, CoversNothingOfAMemberIfItsPrefixLeavesOutTheLease) {
  grant(0);
  transfer_to(1);
  release();
  write_trail("m/");
  EXPECT_EQ(check("m/999"), 0);
  EXPECT_TRUE(trail::history_of(folder.path(), "m/999").covers(kFirstDate + 1ms));
}

TEST_F(TrailOfAGang, DoesNotTakeAMemberForFreeIfItEndedBeforeTheListingNamedItsGang) {
  grant(0);
  const Revision granted = as<Changes>(service.send(Watch{})).through;
  const WallTime began = date - 1ms;
  transfer_to(1);
  release();
  write_trail("", granted, began, date);
  EXPECT_EQ(check("m/999"), 0);
  EXPECT_TRUE(trail::history_of(folder.path(), "m/999").covers(date + 1ms));
}

}  // namespace
}  // namespace tidelock::leases
