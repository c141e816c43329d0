// The wait after a loss, for the holders of anchors.
#include "leases/operations/failures.h"
#include "leases/tails/tail.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

constexpr Token kLastLoss{1'000'000};

class AnchorsAfterALoss : public testing::Test {
 protected:
  explicit AnchorsAfterALoss(nopaxos::ClusterVersion version = nopaxos::kLatestVersion)
      : service({.max_ttl = 3s}, version) {
    for (const char* space : {"long", "other"})
      as<Spaces>(User(service).write(RecordWrite{space, RecordWrite::Add{}}));
  }

  static RecordWrite grant(const Bytes& space, Millis ttl = 1s) {
    return {space, RecordWrite::GrantAnchor{{static_cast<std::uint64_t>(ttl.count())}, ttl}};
  }
  Result write(const Operation& operation) { return User(service).write(operation); }
  bool waits(const Bytes& space) {
    const Result result = write(grant(space));
    return is<Failed>(result) && is_quarantined(as<Failed>(result));
  }
  // `logged` is at the end of a log, and has not been executed.
  void accept_loss(const std::optional<Operation>& logged = {}) {
    LeaseMachine& machine = service.machine;
    TailReader reader(machine.config());
    const Bytes body = logged ? wire::encode<Request>(Write{{1}, {1}, {}, *logged}) : Bytes();
    reader.read({{{1}, kOperator}, {1}, body});
    const Holds holds =
        wire::decode<Holds>(wire::encode(holds_for(std::vector{reader.tail()}, 1))).value();
    const Limits after{.counts_from = kLastLoss.value, .grants_from = 24h};
    ASSERT_TRUE(
        restore_into(machine, machine.successor_snapshot(after, LeaseMachine::Keys::kKept,
                                                         machine.ttl_asked_by(body), {}, &holds)));
    machine.begin_session();
    service.tick_at(service.clock);
  }

  Service service;
};

TEST_F(AnchorsAfterALoss, OneInALogsTailCountsLikeALeaseUpToMaxTtl) {
  accept_loss(Relay{grant("other", 2s)});
  EXPECT_THAT(as<Failed>(write(ShortenWait{kLastLoss, 1s})).message, HasSubstr("TTL of 2000 ms"));
  as<WaitLeft>(write(ShortenWait{kLastLoss, 1s, /*holders_are_gone=*/true}));
  service.pass(1100ms);
  EXPECT_FALSE(waits("other"));
}

TEST_F(AnchorsAfterALoss, ALongerOneHoldsBackOnlyItsOwnSpace) {
  for (const bool is_executed : {true, false}) {
    if (is_executed) as<Anchors>(write(grant("long", 20s)));
    accept_loss(is_executed ? std::nullopt : std::optional(grant("long", 20s)));
    as<WaitLeft>(write(ShortenWait{kLastLoss, 1s, /*holders_are_gone=*/true}));
    service.pass(20s);
    ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
    User(service).hold("printer");
    EXPECT_FALSE(waits("other"));
    EXPECT_TRUE(waits("long"));
    EXPECT_TRUE(is_quarantined(as<Failed>(write(Relay{grant("long")}))));
    EXPECT_EQ(service.machine.census().anchors_in, 200ms);
    service.pass(200ms);
    EXPECT_FALSE(waits("long"));
  }
}

TEST_F(AnchorsAfterALoss, ASpacesWaitOutlastsASecondLossAndTheSpacesRemoval) {
  as<Anchors>(write(grant("long", 20s)));
  accept_loss();
  accept_loss();
  as<WaitLeft>(write(ShortenWait{kLastLoss, 1s}));
  service.pass(2s);
  as<Spaces>(write(RecordWrite{"long", RecordWrite::Remove{}}));
  as<Spaces>(write(RecordWrite{"long", RecordWrite::Add{}}));
  EXPECT_TRUE(waits("long"));

  as<WaitLeft>(write(ShortenWaits{{kLastLoss, 1s}, 1s}));
  EXPECT_TRUE(waits("long"));
  as<WaitLeft>(write(ShortenWaits{{kLastLoss, 1s, /*holders_are_gone=*/true}, 1s}));
  EXPECT_FALSE(waits("long"));
}

TEST_F(AnchorsAfterALoss, TheOperatorsWordCoversThoseThatNoDiskKnowsAndDelaysNoLease) {
  accept_loss();
  EXPECT_EQ(as<WaitLeft>(write(ShortenWaits{{kLastLoss, 1s}, 5s})).remaining, 1010ms);
  service.pass(2s);
  User(service).hold("printer");
  as<WaitLeft>(write(ShortenWaits{{kLastLoss, 1s}, 10s}));
  as<WaitLeft>(write(ShortenWait{kLastLoss, 1s}));
  service.pass(8s);
  EXPECT_TRUE(waits("other"));
  service.pass(200ms);
  EXPECT_FALSE(waits("other"));
  EXPECT_THAT(as<Failed>(write(ShortenWaits{{kLastLoss, 1s}, 1h})).message,
              HasSubstr("anchors are being granted already"));
}

class AnchorsAfterALossAtVersion4 : public AnchorsAfterALoss {
 protected:
  AnchorsAfterALossAtVersion4() : AnchorsAfterALoss(nopaxos::kVersion4) {}
};

TEST_F(AnchorsAfterALossAtVersion4, AllCountLikeLeases) {
  as<Anchors>(write(grant("long", 20s)));
  accept_loss();
  EXPECT_THAT(as<Failed>(write(ShortenWait{kLastLoss, 3s})).message, HasSubstr("TTL of 20000 ms"));
  accept_loss(grant("long", 30s));
  EXPECT_THAT(as<Failed>(write(ShortenWait{kLastLoss, 20s})).message, HasSubstr("TTL of 30000 ms"));
}

}  // namespace
}  // namespace tidelock::leases
