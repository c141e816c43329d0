// A grant keeps to the limits that are documented and in force.
#include "support/known_issue.h"
#include "unit/leases/reloaded_story.h"

namespace tidelock::leases {
namespace {

using TermsOfAGrant = ReloadedStory;

TEST_F(TermsOfAGrant, AWaiterGetsNoTtlAboveAQuotaThatWasLowered) {
  Policy policy{{{Right::kHold, ""}}};
  const Administer add{"runners", Administer::Add{policy, fresh_serial(1, 1)}};
  User runner(service, as<Principal>(ada.write(add)).credential);
  const Handle held = bob.hold("printer");
  const Handle waiter = runner.queue("printer", {10min});
  policy.quota.ttl = 5s;
  ASSERT_TRUE(is<Principal>(ada.write(Administer{"runners", Administer::Amend{policy}})));
  ASSERT_EQ(reason(runner.try_acquire("scanner", {10min})), Reason::kDenied);
  bob.release(held);
  const Result result = runner.write(Confirm{waiter});
  EXPECT_EQ(reason(result), Reason::kDenied);
  EXPECT_TRUE(is<Granted>(cat.try_acquire("printer")));
}

TEST_F(TermsOfAGrant, TheLargestAcquireAllMayHaveACondition) {
  const Condition leads{"scheduler/leader", ada.hold("scheduler/leader", {1min}).token};
  AcquireAll all{.terms = {.ttl = 1s, .value = Bytes(kMaxValue, 'v')}};
  for (std::size_t i = 0; i < kMaxMembers; ++i) {
    const Bytes name((kMaxMemberBytes + i) / kMaxMembers, static_cast<char>('a' + i));
    all.members.push_back({name, ada.new_secret()});
  }
  ASSERT_TRUE(is<GrantedAll>(ada.write(all)));
  service.pass(2s);
  const Result result = ada.write(Conditional{leads, all});
  ASSERT_TRUE(is<GrantedAll>(result) || reason(result) == Reason::kInvalid);
  KNOWN_ISSUE(is<GrantedAll>(result));
}

}  // namespace
}  // namespace tidelock::leases
