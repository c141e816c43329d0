// What a key has done ends when the key does, and no key can keep the operator out.
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

struct LeakedKey : testing::Test {
  Principal administer(decltype(Administer::change) change) {
    return as<Principal>(root.write(Administer{"runners", std::move(change)}));
  }
  nopaxos::Credential add(const Quota& quota) {
    return administer(Administer::Add{{{{Right::kHold, ""}}, quota}}).credential;
  }
  // Leaves its first write out, so that it can acknowledge none.
  static Result pipeline(User& user, std::uint64_t number) {
    return user.send({user.id, {number}, {}, Resolve{}});
  }

  Service service{{.max_clients = 100, .result_reserve_bytes = 0}};
  User root{service};
};

TEST_F(LeakedKey, ItsWaitersIdentitiesAndResultsEndThoughItKeepsCalling) {
  for (const bool removed : {false, true}) {
    const Handle lease = root.hold("printer", {1h});
    User thief(service, removed ? administer(Administer::Rotate{}).credential : add({}));
    const Handle waiter = thief.queue("printer", {1s}, 24h);
    removed ? administer(Administer::Remove{}) : administer(Administer::Rotate{0s});
    for (std::uint64_t second = 0; second < 35; ++second, service.pass(1s)) {
      thief.send({thief.id, {second + 2}, {}, Confirm{waiter}});
    }
    EXPECT_EQ(service.machine.census().waiters, 0);
    EXPECT_EQ(service.machine.census().clients, 1);
    EXPECT_EQ(service.machine.census().results, 1) << "the operator's own";
    root.release(lease);
  }
}

TEST_F(LeakedKey, AnHonestClientThatMovesToTheNewKeyKeepsItsIdentityAndItsPlace) {
  const Handle lease = root.hold("printer", {1h});
  User ada(service, add({}));
  const Handle waiter = ada.queue("printer");
  const auto new_key = administer(Administer::Rotate{0s}).credential;
  service.pass(kRetiredKeyIdle - 1s);
  ada.caller.credential = new_key;
  EXPECT_TRUE(is<Queued>(ada.write(Confirm{waiter})));
  service.pass(2 * kRetiredKeyIdle);
  root.release(lease);
  ada.confirm(waiter);
}

TEST_F(LeakedKey, NoOperationGetsATtlAboveThePrincipals) {
  User ada(service, add({.ttl = 1min}));
  const Handle lease = ada.hold("a", {1min});
  EXPECT_THAT(as<Failed>(ada.try_acquire("b", {61s})).message, HasSubstr("at most 60000 ms"));
  EXPECT_EQ(reason(ada.write(AcquireAll{{{"b"}}, {61s}})), Reason::kDenied);
  EXPECT_EQ(reason(ada.write(Renew{lease, 61s})), Reason::kDenied);
  const Handle ticket{as<Transferred>(ada.write(Transfer{lease})).ticket};
  EXPECT_EQ(reason(ada.write(Redeem{ticket, {}, 61s})), Reason::kDenied);
  EXPECT_TRUE(is<Granted>(ada.write(Redeem{ticket, {}, 1min})));
}

TEST_F(LeakedKey, LoweringTheLongestTtlCostsNoHolderItsLease) {
  User ada(service, add({}));
  const Handle lease = ada.hold("a", {1min});
  administer(Administer::Amend{{{{Right::kHold, ""}}, {.ttl = 1s}}});
  EXPECT_EQ(as<Renewed>(ada.write(Renew{lease})).ttl, 1min);
}

TEST_F(LeakedKey, AWaitAboveThePrincipalsIsCutShort) {
  root.hold("printer", {1h});
  User ada(service, add({.wait = 1s}));
  const Handle waiter = ada.queue("printer", {1s}, 24h);
  service.pass(999ms);
  EXPECT_TRUE(is<Queued>(ada.write(Confirm{waiter})));
  service.pass(1ms);
  EXPECT_EQ(reason(ada.write(Confirm{waiter})), Reason::kGone);
}

TEST_F(LeakedKey, FillingItsQuotaOfResultsSlowsOnlyItsOwnPrincipal) {
  User thief(service, add({.results = 2}));
  User other(service, {1});
  pipeline(thief, 2);
  pipeline(thief, 3);
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_EQ(reason(pipeline(thief, 4)), Reason::kTooManyInFlight);
  EXPECT_TRUE(is<NotExecuted>(pipeline(other, 4)));
  EXPECT_TRUE(is<NotExecuted>(pipeline(thief, 1)));
  EXPECT_TRUE(is<NotExecuted>(thief.send({thief.id, {5}, {3}, Resolve{}})));
}

TEST_F(LeakedKey, TheOperatorGetsInThoughTheTableOfClientsIsFull) {
  const auto key = add({});
  for (std::uint64_t nonce = 0; is<Registered>(service.send(Register{{nonce}}, {{}, key}));)
    ++nonce;
  User late_operator(service);
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_TRUE(is<Principal>(late_operator.write(Administer{"runners", Administer::Remove{}})));
  service.pass(kRetiredKeyIdle + 1s);
  EXPECT_EQ(service.machine.census().clients, 2);
}

}  // namespace
}  // namespace tidelock::leases
