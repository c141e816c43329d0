// A waiter is told of its offer, and has time to take it however many others wait.
#include <deque>

#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

class Offers : public Gangs {
 protected:
  KeptAlive keep(const User& user, Handle waiter) {
    const KeepAlive request{user.id, ++beat, user.number, 1, {{0, waiter}}, "", "\x01"};
    return as<KeptAlive>(service.send(request, user.caller));
  }
  // For how long "printer" is kept for a waiter that never confirms, beside so many other waiters.
  Duration offer_beside(std::size_t others) {
    for (const Bytes& name : machines(others)) {
      ada.hold(name, {1h});
      cat.queue(name);
    }
    const Handle lease = ada.hold("printer", {1h});
    const Handle waiter = bob.queue("printer");
    keep(bob, waiter);
    pause = keep(bob, waiter).pause;
    reload();
    ada.release(lease);
    const Duration began = service.clock;
    while (is<Busy>(cat.try_acquire("printer"))) service.pass(1ms);
    return service.clock - began;
  }

  Beat beat;
  Millis pause{};
};

TEST_F(Offers, LastHalfASecondWhileWaitersAreFew) {
  EXPECT_EQ(offer_beside(100), 500ms);
  EXPECT_EQ(pause, 200ms);
}

TEST_F(Offers, OutlastTheLongerPauseOfACrowdByAsMuch) {
  EXPECT_EQ(offer_beside(10'000), 1300ms);
  EXPECT_EQ(pause, 1s);
  EXPECT_LE(service.take_called().size(), 20);
}

TEST_F(Offers, ALongOneIsRemindedAsSoonAsAShortOne) {
  const Handle lease = ada.hold("printer", {1h});
  std::deque<User> crowd;
  std::vector<Handle> waiters;
  while (waiters.size() < 500) waiters.push_back(crowd.emplace_back(service).queue("printer"));
  const Handle waiter = bob.queue("printer");
  keep(bob, waiter);
  ASSERT_EQ(keep(bob, waiter).pause, 1s);
  for (const Handle each : waiters) ada.release(each);
  ada.release(lease);
  for (int i = 0; i < 40; ++i) service.pass(1ms);
  EXPECT_EQ(service.take_called(), std::vector<Token>(4, waiter.token));  // At 0, 5, 15 and 35 ms.
}

TEST_F(Offers, AGangIsToldOnceItsLastNameIsKeptForIt) {
  const Handle first = ada.hold("m/0");
  const Handle last = ada.hold("m/2");
  Job job(bob, "job", machines(3));
  job.ask();
  ASSERT_EQ(job.confirm(), kWaiting);
  ada.release(first);
  service.pass(100ms);
  EXPECT_THAT(service.take_called(), IsEmpty());
  ada.release(last);
  EXPECT_THAT(service.take_called(), ElementsAre(job.lease.token));
  EXPECT_EQ(service.outputs.called_connections.back(), bob.caller.connection);
  reload();
  for (int i = 0; i < 40; ++i) service.pass(1ms);
  EXPECT_EQ(service.take_called(), std::vector<Token>(3, job.lease.token));
  EXPECT_EQ(job.confirm(), kHeld);
  service.pass(1s);
  EXPECT_THAT(service.take_called(), IsEmpty());
}

TEST_F(Offers, AGangsNoticesGoToItsLatestCallerAndEndWithItsSilence) {
  const Handle lease = ada.hold("m/1");
  Job job(bob, "job", machines(3));
  job.ask();
  as<GangState>(cat.write(GangStep{job.lease, job.plan.digest, GangStep::Confirm{}}));
  ada.release(lease);
  EXPECT_THAT(service.outputs.called_connections, ElementsAre(cat.caller.connection));
  service.pass(kGangSilence);
  EXPECT_LE(service.take_called().size(), 25);
  service.pass(1s);
  EXPECT_THAT(service.take_called(), IsEmpty());
}

TEST_F(Offers, AGangThatNeedNotWaitGetsNoNotice) {
  Job job(bob, "job", machines(100));
  job.ask();
  EXPECT_EQ(stage(job), kHeld);
  EXPECT_THAT(service.take_called(), IsEmpty());
}

}  // namespace
}  // namespace tidelock::leases
