#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

using Holding = Story;

TEST_F(Holding, ARefusalSaysWhoHoldsTheName) {
  const Handle lease = ada.hold("printer", {.ttl = 1s, .value = "ada's desk"});
  service.pass(300ms);

  const Holder holder = as<Busy>(bob.try_acquire("printer")).lease.holders.at(0);
  EXPECT_EQ(holder.token, lease.token);
  EXPECT_EQ(holder.value, "ada's desk");
  EXPECT_EQ(holder.remaining, 700ms);
}

TEST_F(Holding, IsNotReentrant) {
  ada.hold("printer");
  EXPECT_TRUE(is<Busy>(ada.try_acquire("printer")));
  EXPECT_TRUE(is<Busy>(ada.write(Acquire{"printer", {}, {1s}, 1min})));

  const Terms shared{1s, kShared};
  const Handle lease = ada.hold("table", shared);
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_TRUE(is<Busy>(ada.try_acquire("table", shared)));
  EXPECT_TRUE(is<Busy>(ada.write(AcquireAll{{{"chair"}, {"table"}}, shared})));
  bob.hold("table", shared);
  ada.release(lease);
  ada.hold("table", shared);
}

TEST_F(Holding, EndsExactlyAtItsDeadlineAndTheNextTokenIsHigher) {
  const Handle first = ada.hold("printer", {1s});
  service.pass(1s - 1ns);
  EXPECT_TRUE(service.validate("printer", first.token));
  EXPECT_TRUE(is<Busy>(bob.try_acquire("printer")));

  service.pass(1ns);
  EXPECT_FALSE(service.validate("printer", first.token));
  EXPECT_EQ(reason(ada.write(Renew{first})), Reason::kGone);
  EXPECT_GT(bob.hold("printer").token, first.token);
}

TEST_F(Holding, ARenewalLengthensButNeverShortens) {
  const Handle lease = ada.hold("printer", {1s});
  service.pass(600ms);
  EXPECT_EQ(as<Renewed>(ada.write(Renew{lease})).ttl, 1s);
  EXPECT_EQ(as<Renewed>(ada.write(Renew{lease, 100ms})).ttl, 100ms);

  service.pass(999ms);
  EXPECT_TRUE(service.validate("printer", lease.token));
  service.pass(1ms);
  EXPECT_FALSE(service.validate("printer", lease.token));
}

TEST_F(Holding, TheHandleWorksForAnyClientAndTheTokenAloneForNone) {
  const Handle lease = ada.hold("printer");
  const Handle guess{lease.token, ada.new_secret()};
  EXPECT_EQ(reason(ada.write(Renew{guess})), Reason::kGone);
  EXPECT_EQ(reason(ada.write(Release{guess})), Reason::kGone);
  EXPECT_EQ(reason(ada.write(Transfer{guess})), Reason::kGone);

  EXPECT_TRUE(is<Renewed>(bob.write(Renew{lease})));
  bob.release(lease);
  EXPECT_EQ(service.get("printer").holder_count, 0U);
}

TEST_F(Holding, NoResultRevealsTheSecret) {
  const Secret secret{0x0123'4567'89ab'cdef};
  ada.write(Acquire{"printer", secret, {1s}});
  bob.try_acquire("printer");
  service.send(Get{"printer"});
  service.send(List{});
  EXPECT_THAT(service.outputs.transcript, Not(HasSubstr(wire::encode(secret))));
}

TEST_F(Holding, ATokenIsValidForItsOwnNameOnly) {
  const Handle lease = ada.hold("printer");
  bob.hold("scanner");
  EXPECT_FALSE(service.validate("scanner", lease.token));
}

TEST_F(Holding, SharersKeepAnExclusiveHolderOutUntilTheLastHasGone) {
  const Handle first = ada.hold("table", {1s, kShared});
  bob.hold("table", {2s, kShared});
  ada.release(first);
  EXPECT_TRUE(is<Busy>(cat.try_acquire("table")));

  service.pass(2s);
  cat.hold("table");
  EXPECT_TRUE(is<Busy>(ada.try_acquire("table", {1s, kShared})));
}

TEST_F(Holding, EveryHoldersLimitIsRespected) {
  const Handle strict = ada.hold("pool", {1s, 2});
  bob.hold("pool", {1s, 5});
  EXPECT_TRUE(is<Busy>(cat.try_acquire("pool", {1s, 5})));

  ada.release(strict);
  cat.hold("pool", {1s, 5});
  EXPECT_TRUE(is<Busy>(ada.try_acquire("pool", {1s, 2})));
  ada.hold("pool", {1s, 3});
}

TEST_F(Holding, AcquireAllTakesAllOrNone) {
  const AcquireAll gang{{{"a", {1}}, {"b", {2}}, {"c", {3}}}, {1s}};
  const Handle obstacle = bob.hold("b");
  EXPECT_EQ(as<Busy>(ada.write(gang)).lease.name, "b");
  EXPECT_EQ(service.machine.census().leases, 1U);

  bob.release(obstacle);
  const auto tokens = as<GrantedAll>(ada.write(gang)).tokens;
  ada.release({tokens.at(1), {2}});
  EXPECT_TRUE(service.validate("a", tokens.at(0)));
  EXPECT_FALSE(service.validate("b", tokens.at(1)));
  EXPECT_TRUE(service.validate("c", tokens.at(2)));
}

TEST_F(Holding, ATransferLetsNobodyInBetween) {
  const Handle lease = ada.hold("machine");
  cat.queue("machine");
  const Handle ticket{as<Transferred>(ada.write(Transfer{lease, {7}})).ticket, {7}};
  EXPECT_FALSE(service.validate("machine", lease.token));
  EXPECT_FALSE(service.validate("machine", ticket.token));
  EXPECT_TRUE(service.get("machine").holders.at(0).in_transfer);
  EXPECT_EQ(reason(ada.write(Renew{lease})), Reason::kGone);
  EXPECT_EQ(reason(ada.write(Renew{ticket})), Reason::kGone);

  service.pass(900ms);
  const Token token = as<Granted>(bob.write(Redeem{ticket, {8}, 2s, "bob"})).token;
  EXPECT_GT(token, ticket.token);
  EXPECT_EQ(reason(cat.write(Redeem{ticket, {9}, 2s})), Reason::kGone);
  service.pass(1999ms);
  EXPECT_TRUE(service.validate("machine", token));
  EXPECT_THAT(service.take_called(), IsEmpty());
}

TEST_F(Holding, ATicketThatNobodyRedeemsExpires) {
  ada.write(Transfer{ada.hold("machine", {1s})});
  service.pass(1s);
  bob.hold("machine");
}

TEST_F(Holding, ARevokedLeaseRunsToItsDeadlineAndNoFurther) {
  const Handle lease = ada.hold("printer", {1s});
  service.pass(400ms);
  EXPECT_EQ(as<Revoked>(cat.write(Revoke{"printer"})).remaining, 600ms);
  EXPECT_EQ(reason(ada.write(Renew{lease})), Reason::kRevoked);
  EXPECT_EQ(reason(ada.write(Transfer{lease})), Reason::kRevoked);

  service.pass(599ms);
  EXPECT_TRUE(is<Busy>(bob.try_acquire("printer")));
  service.pass(1ms);
  bob.hold("printer");
}

TEST_F(Holding, RevokingOneTokenSparesTheOtherSharers) {
  const Handle doomed = ada.hold("table", {1s, kShared});
  const Handle spared = bob.hold("table", {1s, kShared});
  EXPECT_EQ(as<Revoked>(cat.write(Revoke{"table", doomed.token})).holders, 1U);
  EXPECT_TRUE(is<Renewed>(bob.write(Renew{spared})));
}

TEST_F(Holding, TicksAloneReclaimWhatHasExpired) {
  for (int i = 0; i < 1000; ++i) ada.hold(std::to_string(i), {100ms});
  service.pass(100ms - 1us);
  service.pass(1us);  // The sweep is paced by lease time, so it has hardly begun.
  EXPECT_GT(service.machine.census().leases, 500U) << "one patrol is bounded";
  EXPECT_EQ(service.get("999").holder_count, 0U);

  service.pass(1s);
  EXPECT_EQ(service.machine.census().leases, 0U);
  EXPECT_EQ(service.machine.census().names, 0U);
}

TEST_F(Holding, ARevokedTicketCannotBeRedeemed) {
  const Handle ticket{as<Transferred>(ada.write(Transfer{ada.hold("machine"), {7}})).ticket, {7}};
  cat.write(Revoke{"machine"});
  EXPECT_EQ(reason(bob.write(Redeem{ticket, {8}, 2s})), Reason::kRevoked);
}

}  // namespace
}  // namespace tidelock::leases
