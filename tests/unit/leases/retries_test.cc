#include "leases/operations/encode_result.h"
#include "leases/write_window.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

using Retries = Story;

Write acquire(const User& user, std::uint64_t number, std::uint64_t acknowledged = 0) {
  return {user.id, {number}, {acknowledged}, Acquire{"name" + std::to_string(number), {1}, {1h}}};
}

Write resolve(const User& user, std::uint64_t number) { return {user.id, {number}, {}, Resolve{}}; }

TEST_F(Retries, EachCopyGetsTheOriginalResultThoughTheWorldHasMovedOn) {
  const Token token = as<Granted>(ada.send(acquire(ada, 1))).token;
  bob.release({token, {1}});

  EXPECT_EQ(as<Granted>(ada.send(acquire(ada, 1))).token, token);
  EXPECT_EQ(as<Granted>(ada.send(resolve(ada, 1))).token, token);
  EXPECT_EQ(service.machine.census().leases, 0U);
}

TEST_F(Retries, WritesInFlightMayArriveInAnyOrder) {
  for (const std::uint64_t number : {3, 1, 2, 1, 3, 2}) ada.send(acquire(ada, number));
  EXPECT_EQ(service.machine.census().revision, 3U);

  ada.send(acquire(ada, 4, 2));
  EXPECT_EQ(service.machine.census().results, 2U);
  EXPECT_EQ(as<Granted>(ada.send(acquire(ada, 3))).token, Token{1});
}

TEST_F(Retries, ResolveBarsAWriteThatIsStillOnItsWay) {
  EXPECT_TRUE(is<NotExecuted>(ada.send(resolve(ada, 1))));
  EXPECT_TRUE(is<NotExecuted>(ada.send(acquire(ada, 1))));
  EXPECT_EQ(service.machine.census().leases, 0U);
}

TEST_F(Retries, AForgottenResultIsNeverReportedAsNotExecuted) {
  ada.send(acquire(ada, 1));
  ada.send(acquire(ada, 2, 1));
  EXPECT_EQ(reason(ada.send(resolve(ada, 1))), Reason::kAcknowledged);
  EXPECT_EQ(reason(ada.send(acquire(ada, 1))), Reason::kAcknowledged);

  service.pass(Limits{}.client_idle);
  EXPECT_EQ(reason(ada.send(resolve(ada, 2))), Reason::kUnknownClient);
}

TEST_F(Retries, EvictionTakesOnlyTheIdleAndFreesNoLease) {
  const Token token = as<Granted>(ada.send(acquire(ada, 1))).token;
  service.pass(Limits{}.client_idle - 1ms);
  bob.hold("other");
  EXPECT_EQ(service.machine.census().clients, 3U);

  service.pass(kTick);
  EXPECT_EQ(service.machine.census().clients, 1U);
  EXPECT_EQ(reason(ada.send(acquire(ada, 1))), Reason::kUnknownClient);
  EXPECT_TRUE(is<Renewed>(bob.write(Renew{{token, {1}}})));
}

TEST_F(Retries, RegisteringIsIdempotentAndNoIdentityIsReused) {
  const auto enroll = [&](std::uint64_t nonce) {
    return as<Registered>(service.send(Register{{nonce}}, ada.caller)).client;
  };
  const ClientId first = enroll(1);
  const ClientId second = enroll(2);
  EXPECT_NE(first, second);
  EXPECT_EQ(enroll(1), first);

  service.send(Goodbye{second}, ada.caller);
  EXPECT_GT(enroll(2), second);
}

TEST_F(Retries, GoodbyeForgetsTheClientAndKeepsItsLeases) {
  ada.send(acquire(ada, 1));
  service.send(Goodbye{ada.id}, ada.caller);
  EXPECT_TRUE(is<Farewell>(service.send(Goodbye{ada.id}, ada.caller)));

  EXPECT_EQ(reason(ada.send(acquire(ada, 1))), Reason::kUnknownClient);
  EXPECT_EQ(service.machine.census().results, 0U);
  EXPECT_EQ(service.machine.census().leases, 1U);
}

TEST_F(Retries, NoOtherConnectionCanActForAClient) {
  ada.send(acquire(ada, 1));
  const auto before = service.machine.fingerprint();
  EXPECT_EQ(reason(bob.send(resolve(ada, 1))), Reason::kUnknownClient);
  EXPECT_EQ(reason(bob.send(resolve(ada, 2))), Reason::kUnknownClient);
  EXPECT_EQ(reason(bob.send(acquire(ada, 9, 8))), Reason::kUnknownClient);
  service.send(Goodbye{ada.id}, bob.caller);
  EXPECT_EQ(service.machine.fingerprint(), before);
}

TEST_F(Retries, AConnectionWhoseIdIsHalfTheSameCannotPlantAResult) {
  const auto [low, high] = ada.caller.connection;
  for (const nopaxos::ConnectionId twin : {nopaxos::ConnectionId{low, ~high}, {~low, high}}) {
    const Result decoy = service.send(acquire(ada, 1), {twin, ada.caller.credential});
    EXPECT_EQ(reason(decoy), Reason::kUnknownClient);
  }
  EXPECT_EQ(service.machine.census().results, 0U);
}

TEST_F(Retries, AWriteBeyondTheWindowCanBeSentAgainLater) {
  EXPECT_TRUE(is<Granted>(ada.send(acquire(ada, kWideWindow))));
  EXPECT_EQ(reason(ada.send(acquire(ada, kWideWindow + 1))), Reason::kTooManyInFlight);
  EXPECT_TRUE(is<Granted>(ada.send(acquire(ada, kWideWindow + 1, 1))));
}

TEST(StoredResults, WhenRoomRunsOutEachClientStillGetsItsOldestWriteThrough) {
  Service service({.max_results = 2, .result_reserve_bytes = 0});
  User ada(service);
  ada.send(acquire(ada, 2));
  ada.send(acquire(ada, 3));
  EXPECT_EQ(reason(ada.send(acquire(ada, 4))), Reason::kTooManyInFlight);
  EXPECT_TRUE(is<Granted>(ada.send(acquire(ada, 1))));
  EXPECT_TRUE(is<Granted>(ada.send(acquire(ada, 4, 3))));
}

TEST(StoredResults, OneThatNoDatagramHoldsBecomesAFailureThatLeavesTheOutcomeOpen) {
  Bytes encoded;
  encode_result(Failed{Reason::kGone, Bytes(nopaxos::kMaxOutputBody, 'x')}, encoded);
  EXPECT_LE(encoded.size(), nopaxos::kMaxOutputBody);
  EXPECT_EQ(reason(wire::decode<Result>(encoded).value()), Reason::kAcknowledged);
}

}  // namespace
}  // namespace tidelock::leases
