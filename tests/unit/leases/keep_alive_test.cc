#include <initializer_list>

#include "leases/admission/cost.h"
#include "leases/logged_limits.h"
#include "leases/operations/versions.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

SeatMask mask_of(std::initializer_list<Seat> seats) {
  SeatMask mask;
  for (const Seat seat : seats) add_seat(mask, seat);
  return mask;
}

class KeepAlives : public testing::Test {
 protected:
  explicit KeepAlives(const Limits& limits = {}) : service(limits) {}

  // Fills in the client and the next beat.
  KeepAlive next(const User& user, KeepAlive request) {
    request.client = user.id;
    request.beat = ++beat;
    request.acknowledged = user.number;
    return request;
  }
  Result send(const User& user, KeepAlive request) {
    return service.send(next(user, std::move(request)), user.caller);
  }
  SeatMask kept(const User& user, KeepAlive request) {
    return as<KeptAlive>(send(user, std::move(request))).kept;
  }
  Millis remaining(const Bytes& name) { return service.get(name).holders.at(0).remaining; }
  Principal administer(decltype(Administer::change) change) {
    return as<Principal>(cat.write(Administer{"team", std::move(change)}));
  }

  Service service;
  User ada{service};
  User bob{service};
  User cat{service};
  Beat beat;
};

TEST_F(KeepAlives, RenewEachNamedLeaseForItsOwnTtlAndNoOther) {
  const Handle a = ada.hold("a", {1s});
  const Handle b = ada.hold("b", {5s});
  const Handle c = ada.hold("c", {1s});
  ada.hold("never-heard-of", {1s});
  EXPECT_EQ(kept(ada, {.joins = {{0, a}, {255, b}, {9, c}}, .leases = mask_of({0, 9, 255})}),
            mask_of({0, 9, 255}));
  service.pass(600ms);

  const auto answer = as<KeptAlive>(send(ada, {.leases = mask_of({0, 1, 255})}));
  EXPECT_EQ(answer.kept, mask_of({0, 255}));
  EXPECT_EQ(answer.sum, a.token.value + b.token.value);
  EXPECT_EQ(remaining("a"), 1s);
  EXPECT_EQ(remaining("b"), 5s);
  EXPECT_EQ(remaining("c"), 400ms);
  EXPECT_EQ(remaining("never-heard-of"), 400ms);
}

TEST_F(KeepAlives, NeverShortenALongerRenewal) {
  const Handle lease = ada.hold("a", {1s});
  ada.write(Renew{lease, 1min});
  EXPECT_EQ(kept(ada, {.joins = {{0, lease}}, .leases = mask_of({0})}), mask_of({0}));
  EXPECT_EQ(remaining("a"), 1min);
}

TEST_F(KeepAlives, KeepNothingThatIsRevokedTransferredOrReleased) {
  const std::array held{ada.hold("revoked"), ada.hold("transferred"), ada.hold("released")};
  const SeatMask all = mask_of({0, 1, 2});
  ASSERT_EQ(kept(ada, {.joins = {{0, held[0]}, {1, held[1]}, {2, held[2]}}, .leases = all}), all);
  bob.write(Revoke{"revoked"});
  const Token ticket = as<Transferred>(ada.write(Transfer{held[1], {7}})).ticket;
  ada.release(held[2]);
  service.pass(400ms);

  EXPECT_EQ(kept(ada, {.joins = {{3, {ticket, {7}}}}, .leases = mask_of({0, 1, 2, 3})}), "");
  EXPECT_EQ(kept(ada, {.waiters = mask_of({0, 3})}), "");
  EXPECT_EQ(remaining("revoked"), 600ms);
  EXPECT_EQ(remaining("transferred"), 600ms);
}

TEST_F(KeepAlives, ReviveNoLeaseThatTheSweepHasYetToReach) {
  Handle last;
  for (int i = 0; i < 5000; ++i) last = ada.hold(std::to_string(i));
  ASSERT_EQ(kept(ada, {.joins = {{0, last}}, .leases = mask_of({0})}), mask_of({0}));
  service.pass(1s - 1ns);
  service.clock += 1ns;  // Too little time for the sweep to get far.
  EXPECT_EQ(kept(ada, {.leases = mask_of({0})}), "");
  ASSERT_GT(service.machine.census().leases, 1000U);
  EXPECT_FALSE(service.validate("4999", last.token));
}

TEST_F(KeepAlives, AJoinWithAWrongSecretEmptiesTheSeat) {
  const Handle own = ada.hold("a");
  const Handle others = bob.hold("b");
  ASSERT_EQ(kept(ada, {.joins = {{0, own}}, .leases = mask_of({0})}), mask_of({0}));
  service.pass(400ms);
  EXPECT_EQ(kept(ada, {.joins = {{0, {others.token, own.secret}}}, .leases = mask_of({0})}), "");
  EXPECT_EQ(kept(ada, {.leases = mask_of({0})}), "");
  EXPECT_EQ(remaining("a"), 600ms);
  EXPECT_EQ(remaining("b"), 600ms);
}

TEST_F(KeepAlives, ACopyGetsTheFirstAnswerAndRenewsNothing) {
  const Handle lease = ada.hold("a");
  const KeepAlive request = next(ada, {.joins = {{0, lease}}, .leases = mask_of({0})});
  const Bytes first = wire::encode(service.send(request, ada.caller));
  service.pass(400ms);
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_EQ(wire::encode(service.send(request, ada.caller)), first);
  EXPECT_EQ(remaining("a"), 600ms);
  EXPECT_EQ(kept(ada, {.leases = mask_of({0})}), mask_of({0}));
}

TEST_F(KeepAlives, ALateJoinDisplacesNobody) {
  const Handle dropped = ada.hold("dropped");
  const Handle wanted = ada.hold("wanted");
  const KeepAlive late = next(ada, {.joins = {{0, dropped}}, .leases = mask_of({0})});
  ASSERT_EQ(kept(ada, {.joins = {{0, wanted}}, .leases = mask_of({0})}), mask_of({0}));
  service.pass(400ms);
  EXPECT_EQ(reason(service.send(late, ada.caller)), Reason::kAcknowledged);
  EXPECT_EQ(kept(ada, {.leases = mask_of({0})}), mask_of({0}));
  EXPECT_EQ(remaining("wanted"), 1s);
  EXPECT_EQ(remaining("dropped"), 600ms);
}

TEST_F(KeepAlives, ALateCopyBringsBackNoForgottenGroup) {
  const Handle dropped = ada.hold("dropped", {1min});
  const Handle brief = ada.hold("brief", {100ms});
  const KeepAlive late = next(ada, {.group = 1, .joins = {{0, dropped}}, .leases = mask_of({0})});
  ASSERT_EQ(kept(ada, {.group = 1, .joins = {{0, brief}}, .leases = mask_of({0})}), mask_of({0}));
  EXPECT_EQ(service.machine.census().groups, 2U);
  service.pass(200ms);
  ASSERT_EQ(service.machine.census().groups, 1U);
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));

  EXPECT_EQ(reason(service.send(late, ada.caller)), Reason::kAcknowledged);
  EXPECT_EQ(kept(ada, {.group = 1, .leases = mask_of({0})}), "");
}

TEST_F(KeepAlives, WorkOnlyForTheClientsOwnConnection) {
  const Handle lease = ada.hold("a");
  ASSERT_EQ(kept(ada, {.joins = {{0, lease}}, .leases = mask_of({0})}), mask_of({0}));
  EXPECT_EQ(reason(service.send(next(ada, {.leases = mask_of({0})}), bob.caller)),
            Reason::kUnknownClient);
  EXPECT_EQ(kept(bob, {.leases = mask_of({0})}), "");
}

TEST_F(KeepAlives, AGoodbyeEndsTheGroupsAndShortensNoLease) {
  const Handle lease = ada.hold("a");
  service.pass(400ms);
  ASSERT_EQ(kept(ada, {.group = 3, .joins = {{0, lease}}, .leases = mask_of({0})}), mask_of({0}));
  service.send(Goodbye{ada.id}, ada.caller);
  service.pass(100ms);
  EXPECT_EQ(service.machine.census().groups, 0U);
  EXPECT_EQ(remaining("a"), 900ms);
  EXPECT_EQ(reason(send(ada, {.group = 3, .leases = mask_of({0})})), Reason::kUnknownClient);
}

TEST_F(KeepAlives, KeepTheIdentityAndAcknowledgeItsResults) {
  const Handle lease = ada.hold("a", {10min});
  ASSERT_EQ(service.machine.census().results, 1U);
  for (int minute = 0; minute < 6; ++minute) {
    ASSERT_EQ(kept(ada, {.joins = {{0, lease}}, .leases = mask_of({0})}), mask_of({0}));
    service.pass(1min);
  }
  EXPECT_EQ(service.machine.census().clients, 1U);
  EXPECT_EQ(service.machine.census().results, 0U);
}

TEST_F(KeepAlives, NeedNoWriteNumberAndNoRoomForAResult) {
  User user(service,
            administer(Administer::Add{{{{Right::kHold, ""}}, {.results = 1}}}).credential);
  const Handle lease = user.hold("a");
  bob.hold("busy", {1s, kExclusive, Bytes(kMaxValue, 'v')});
  for (std::uint64_t number = 2; number <= kMaxInFlight + 1; ++number) {
    user.send({user.id, {number}, {1}, Acquire{"busy", {1}, {1s}}});
  }
  EXPECT_EQ(kept(user, {.joins = {{0, lease}}, .leases = mask_of({0})}), mask_of({0}));
}

TEST_F(KeepAlives, StopAtOnceWhereARightOrAKeyHasEnded) {
  User user(service, administer(Administer::Add{{{{Right::kHold, ""}}}}).credential);
  const SeatMask both = mask_of({0, 1});
  ASSERT_EQ(kept(user, {.joins = {{0, user.hold("a/1")}, {1, user.hold("b/1")}}, .leases = both}),
            both);
  administer(Administer::Amend{{{{Right::kHold, "b/"}, {Right::kRead, "a/"}}}});
  service.pass(400ms);
  EXPECT_EQ(kept(user, {.leases = both}), mask_of({1}));
  EXPECT_EQ(remaining("a/1"), 600ms);

  administer(Administer::Remove{});
  service.pass(100ms);
  EXPECT_EQ(reason(send(user, {.leases = both})), Reason::kDenied);
  EXPECT_EQ(remaining("b/1"), 900ms);
}

TEST_F(KeepAlives, FurtherGroupsCountAgainstTheQuotaButAClientsOwnDoNot) {
  const Policy policy{{{Right::kHold, ""}}, {.leases = 2 * kLeasesPerExtraGroup}};
  const nopaxos::Credential key = administer(Administer::Add{policy}).credential;
  User greedy(service, key);
  const Handle lease = greedy.hold("a");
  const auto open = [&](const User& user, std::uint16_t group) {
    return send(user, {.group = group, .joins = {{0, lease}}, .leases = mask_of({0})});
  };
  EXPECT_TRUE(is<KeptAlive>(open(greedy, 1)));
  EXPECT_TRUE(is<KeptAlive>(open(greedy, 2)));
  EXPECT_TRUE(is<KeptAlive>(open(greedy, 4)));
  EXPECT_EQ(reason(open(greedy, 3)), Reason::kFull);
  EXPECT_TRUE(is<KeptAlive>(open(User(service, key), 0)));
  EXPECT_TRUE(is<KeptAlive>(open(User(service, key), 1)));
  EXPECT_TRUE(is<KeptAlive>(open(bob, 2)));
  service.pass(1100ms);
  EXPECT_TRUE(is<KeptAlive>(open(greedy, 3)));
}

TEST_F(KeepAlives, OfClientsThatComeAndGoDoNotPileUp) {
  for (int i = 0; i < 3000; ++i) {
    const User brief(service);
    send(brief, {});
    service.send(Goodbye{brief.id}, brief.caller);
  }
  EXPECT_LT(service.machine.census().groups, 10U);
}

TEST_F(KeepAlives, KeepAWaiterAndTellOfItsOfferButGrantNothing) {
  const Handle lease = bob.hold("a", {1min});
  const Handle waiter = ada.queue("a");
  const Handle silent = cat.queue("a");
  for (int second = 0; second < 40; ++second) {
    const auto answer = as<KeptAlive>(send(ada, {.joins = {{4, waiter}}, .waiters = mask_of({4})}));
    ASSERT_EQ(answer.kept, mask_of({4}));
    ASSERT_EQ(answer.called, "");
    ASSERT_EQ(answer.pause, 200ms);
    service.pass(1s);
  }
  EXPECT_EQ(reason(cat.write(Confirm{silent})), Reason::kGone);
  EXPECT_EQ(kept(ada, {.leases = mask_of({4})}), "");

  bob.release(lease);
  EXPECT_EQ(as<KeptAlive>(send(ada, {.waiters = mask_of({4})})).called, mask_of({4}));
  EXPECT_EQ(service.get("a").holder_count, 0U);
  ada.confirm(waiter);
  EXPECT_EQ(kept(ada, {.waiters = mask_of({4})}), "");
}

TEST_F(KeepAlives, AskWaitersToPauseForLongerWhenTheyAreMany) {
  const auto pause_with = [&](std::size_t waiters) {
    while (service.machine.census().waiters < waiters) {
      const Bytes name = std::to_string(service.last_unique);
      bob.hold(name);
      cat.queue(name);
    }
    return as<KeptAlive>(send(ada, {})).pause;
  };
  EXPECT_EQ(pause_with(2000), 200ms);
  EXPECT_EQ(pause_with(5000), 500ms);
  EXPECT_EQ(pause_with(11'000), 1s);
}

TEST_F(KeepAlives, TheLargestFitsADatagramAndALargerOneIsRefused) {
  constexpr std::uint64_t kMost = ~std::uint64_t{0};
  const SeatMask full(kSeats / 8, '\xff');
  const KeepAlive largest{
      {kMost}, {kMost}, {kMost}, 0xffff'ffff, {kMaxJoins, {255, {{kMost}, {kMost}}}}, full, full};
  EXPECT_LE(wire::encode<Request>(largest).size(), nopaxos::kMaxRequestBody);
  EXPECT_LE(cost_of(wire::encode<Request>(largest)), kMaxRequestCost);
  EXPECT_EQ(cost_of(wire::encode<Request>(KeepAlive{.leases = mask_of({0, 1, 200})})), 1U);

  EXPECT_EQ(reason(send(ada, {.leases = full + 'x'})), Reason::kInvalid);
  EXPECT_EQ(reason(send(ada, {.waiters = full + 'x'})), Reason::kInvalid);
  EXPECT_EQ(reason(send(ada, {.joins = std::vector<KeepAlive::Join>(kMaxJoins + 1)})),
            Reason::kInvalid);
  EXPECT_EQ(reason(service.send(KeepAlive{ada.id}, ada.caller)), Reason::kInvalid);
  EXPECT_EQ(kept(ada, {.leases = full, .waiters = full}), "");
}

TEST(KeepAlivesBeforeFinalize, ChangeNothing) {
  Service service({}, nopaxos::kVersion1);
  User ada(service);
  const Handle lease = ada.hold("a");
  service.pass(400ms);
  const std::uint64_t before = service.machine.fingerprint();
  const KeepAlive request{ada.id, {1}, {1}, 0, {{0, lease}}, mask_of({0})};
  EXPECT_TRUE(needs_finalize(as<Failed>(service.send(request, ada.caller))));
  EXPECT_EQ(service.machine.fingerprint(), before);
}

}  // namespace
}  // namespace tidelock::leases
