// Whom a preemptor waits for, and who waits for it.
#include "support/known_issue.h"
#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

using Preemptors = Gangs;

TEST_F(Preemptors, WaitForTheirVictimThoughASemaphoreHasRoom) {
  const Terms terms{5s, 3};
  const Handle victim = ada.hold("pool", terms);
  const Result result = bob.write(Preempt{{"pool", bob.new_secret(), terms, 1min}, victim.token});
  ASSERT_EQ(reason(ada.write(Renew{victim})), Reason::kRevoked);
  ASSERT_TRUE(service.validate("pool", victim.token));
  KNOWN_ISSUE(is<Queued>(result));
}

TEST_F(Preemptors, WithATokenTakeAFreeNameThatIsKeptForAGang) {
  const Handle victim = ada.hold("a");
  ada.hold("b");
  Job job(cat, "job", {"a", "b"});
  job.ask();
  ada.release(victim);
  ASSERT_EQ(stage(job), kWaiting);
  ASSERT_EQ(service.get("a").holder_count, 0);
  const Result result = bob.write(Preempt{{"a", bob.new_secret(), {1s}, 1min}, victim.token});
  ASSERT_FALSE(is<Failed>(result));
  KNOWN_ISSUE(!is<Busy>(result));
}

TEST_F(Preemptors, WhoseKeyIsRevokedAreSkippedWithinThreeSeconds) {
  const Administer add{"leaked", Administer::Add{{{{Right::kAdmin, ""}}}, fresh_serial(1, 1)}};
  User leaked(service, as<Principal>(ada.write(add)).credential);
  const Handle victim = bob.hold("printer");
  const Handle place = cat.queue("printer");
  ASSERT_TRUE(is<Queued>(leaked.write(Preempt{{"printer", leaked.new_secret(), {1min}, 1min}})));
  ASSERT_TRUE(is<Principal>(ada.write(Administer{"leaked", Administer::Remove{}})));
  const Duration revoked_at = service.clock;
  bob.release(victim);
  while (is<Queued>(cat.write(Confirm{place}))) service.pass(100ms);
  ASSERT_EQ(service.get("printer").holder_count, 1);
  KNOWN_ISSUE(service.clock <= revoked_at + 3s);
}

}  // namespace
}  // namespace tidelock::leases
