#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

class Time : public Story {
 protected:
  Duration now() { return service.machine.census().lease_time; }
};

TEST_F(Time, ReadingsOutOfOrderGainNothing) {
  for (const Duration reading : {100ms, 50ms, 100ms}) service.tick_at(reading);
  EXPECT_EQ(now(), 100ms);
}

TEST_F(Time, TheClocksOfTwoSessionsAreNeverCompared) {
  service.pass(60ms);
  service.machine.begin_session();
  service.tick_at(90ms);
  EXPECT_EQ(now(), 60ms);

  service.machine.begin_session();
  service.tick_at(5ms);
  service.tick_at(15ms);
  EXPECT_EQ(now(), 70ms);
}

TEST_F(Time, AnOutageIsOneCappedStepAndIsNotMadeUpLater) {
  const Handle lease = ada.hold("printer", {1s});
  service.tick_at(1h);
  service.tick_at(1h + 1ms);
  EXPECT_EQ(now(), kMaxTimeStep + 1ms);
  EXPECT_TRUE(is<Renewed>(ada.write(Renew{lease})));
}

TEST_F(Time, FailoversDoNotKeepADeadHoldersLeaseAlive) {
  ada.hold("printer", {1s});
  for (int session = 0; session < 10; ++session) {
    service.machine.begin_session();
    service.tick_at(0ms);
    service.pass(100ms);
  }
  bob.hold("printer");
}

TEST_F(Time, ABatchsStepComesBeforeItsRequests) {
  const Handle lease = ada.hold("printer", {100ms});
  service.clock += 100ms;
  EXPECT_EQ(reason(ada.write(Renew{lease})), Reason::kGone);
}

}  // namespace
}  // namespace tidelock::leases
