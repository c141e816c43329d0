// J2: lone waiters that stand in the wait queue with gangs are served in order of arrival.
#include <list>
#include <random>

#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

struct BesideGangs : Gangs {
  // Whether a keep-alive tells the waiter to confirm.
  bool is_called(const User& user, Handle waiter) {
    KeepAlive request{.client = user.id, .joins = {{0, waiter}}};
    request.beat = ++beat;
    request.acknowledged = user.number;
    add_seat(request.waiters, 0);
    return has_seat(as<KeptAlive>(service.send(request, user.caller)).called, 0);
  }
  void pass_while_waiting(Job& job, Duration time) {
    for (const Duration end = service.clock + time; service.clock < end; service.pass(100ms))
      EXPECT_EQ(job.confirm(), kWaiting);
  }

  Beat beat;
};

// The wait queue of "a" has a lone waiter, and behind it a gang that also needs "b".
struct AheadOfAGang : BesideGangs {
  AheadOfAGang() { later.ask(); }

  Handle a = cat.hold("a", {1min});
  Handle b = cat.hold("b", {1min});
  Handle waiter = bob.queue("a");
  Job later{ada, "later", {"a", "b"}};
};

TEST_F(AheadOfAGang, AWaiterThatMissedItsOfferTakesTheNameBack) {
  cat.release(a);
  pass_while_waiting(later, 600ms);
  const Result result = bob.write(Confirm{waiter});
  ASSERT_TRUE(is<Granted>(result));
  cat.release(b);
  EXPECT_EQ(stage(later), kWaiting);
  bob.release({as<Granted>(result).token, waiter.secret});
  EXPECT_EQ(stage(later), kHeld);
}

TEST_F(AheadOfAGang, AWaiterThatWasSilentIsCalledAtItsNextKeepAlive) {
  EXPECT_FALSE(is_called(bob, waiter));
  pass_while_waiting(later, 4s);
  cat.release(a);
  ASSERT_TRUE(is_called(bob, waiter));
  EXPECT_TRUE(is<Granted>(bob.write(Confirm{waiter})));
}

TEST_F(AheadOfAGang, AWaiterThatNeverConfirmsDelaysNobody) {
  cat.release(a);
  pass_while_waiting(later, 600ms);
  is_called(bob, waiter);
  cat.release(b);
  EXPECT_EQ(later.confirm(), kHeld);
}

TEST_F(AheadOfAGang, AWaiterBehindItTakesNothing) {
  bob.release(waiter);
  const Handle behind = bob.queue("a");
  cat.release(a);
  EXPECT_FALSE(is_called(bob, behind));
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{behind})));
}

TEST_F(BesideGangs, NoWaiterTakesANameFromAGangThatIsBeingGranted) {
  const Handle held = cat.hold("m/999", {1min});
  const Handle waiter = bob.queue("m/999");
  Job job(ada, "job", machines(5000));
  job.ask();
  cat.release(held);
  service.pass(600ms);
  ASSERT_EQ(job.confirm(), kGranting);
  EXPECT_FALSE(is_called(bob, waiter));
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{waiter})));
  EXPECT_EQ(stage(job), kHeld);
}

// Gangs are granted, released, cancelled, transferred, fall silent and expire around such waiters.
TEST_F(BesideGangs, NobodyPassesAWaiterThatIsHeardInTime) {
  struct Waiter {
    User user;
    Bytes name;
    Handle waiter;
    bool polls = false;
  };
  const std::vector names = machines(120, 100);
  std::mt19937 dice(1);
  std::list<Waiter> waiters;
  std::list<Job> jobs;
  std::size_t lone_grants = 0;
  std::size_t gang_grants = 0;
  const auto expect_nobody_before = [&](Token arrival, const Bytes& name) {
    for (const Waiter& other : waiters)
      EXPECT_FALSE(other.name == name && other.waiter.token < arrival) << name;
  };
  for (int round = 0; round < 2000 && !HasFailure(); ++round) {
    if (dice() % 20 == 0) {
      const std::size_t size = 1 + dice() % 80;
      jobs.emplace_back(ada, fmt::format("job/{}", round),
                        machines(size, 100 + dice() % (names.size() - size)),
                        1s + 1s * (dice() % 4))
          .ask();
    }
    const Acquire wait{names[dice() % 6 * 20], ada.new_secret(), {100ms}, 10min};
    if (User user(service); waiters.size() < 20) {
      const Result result = user.write(wait);
      if (const auto* queued = std::get_if<Queued>(&result)) {
        waiters.push_back({user, wait.name, {queued->waiter, wait.secret}, dice() % 2 == 0});
      } else {
        expect_nobody_before(as<Granted>(result).token, wait.name);
      }
    }
    for (auto job = jobs.begin(); job != jobs.end();) {
      const Result state = job->step(GangStep::Confirm{});
      const bool is_granted = is<GangState>(state) && (as<GangState>(state).stage == kGranting ||
                                                       as<GangState>(state).stage == kHeld);
      gang_grants += is_granted ? 1 : 0;
      for (const auto& part : job->plan.parts) {
        const std::vector won = is_granted ? *unpack_names(part.names) : std::vector<Bytes>{};
        for (const Bytes& name : won) expect_nobody_before(job->lease.token, name);
      }
      const auto fate = dice() % (is_granted || is<Failed>(state) ? 4 : 100);
      if (fate == 0) ada.write(Release{job->lease});
      if (fate == 1) job->step(GangStep::Cancel{});
      if (fate == 2) ada.write(Transfer{job->lease, {9}});
      job = fate < 4 ? jobs.erase(job) : std::next(job);
    }
    waiters.reverse();  // So that neither the earlier nor the later ones always ask first.
    for (auto next = waiters.begin(); next != waiters.end();) {
      const auto one = next++;
      if (!one->polls && !is_called(one->user, one->waiter)) continue;
      const Result result = one->user.write(Confirm{one->waiter});
      if (is<Queued>(result)) continue;
      EXPECT_TRUE(is<Granted>(result));
      expect_nobody_before(one->waiter.token, one->name);
      waiters.erase(one);
      ++lone_grants;
    }
    service.pass(dice() % 2 == 0 ? 10us : Duration(100ms));
  }
  EXPECT_GT(lone_grants, 500);
  EXPECT_GT(gang_grants, 20);
}

}  // namespace
}  // namespace tidelock::leases
