// The state that a cluster continues from once saved writes may have been lost.
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

constexpr Limits kAfterTheLoss{.counts_from = 1'000'000, .grants_from = 2s};

class Successor : public Story {
 protected:
  // The new machine has the default limits, so all that it knows of the loss is in the snapshot.
  void start_over() {
    const Bytes snapshot =
        service.machine.successor_snapshot(kAfterTheLoss, LeaseMachine::Keys::kKept);
    ASSERT_TRUE(restore_into(service.machine, snapshot));
    service.machine.begin_session();
    service.tick_at(service.clock);
  }
  nopaxos::Credential administer(const Bytes& name, decltype(Administer::change) change) {
    return as<Principal>(ada.write(Administer{name, std::move(change)})).credential;
  }
};

TEST_F(Successor, GrantsNothingUntilTheWaitIsOverAndThenOnlyHigherTokens) {
  const Handle old = ada.hold("printer", {1h});
  start_over();
  User dan(service);
  EXPECT_GT(dan.id, ClientId{kAfterTheLoss.counts_from});
  EXPECT_EQ(reason(dan.write(Renew{old})), Reason::kGone);

  service.pass(1900ms);
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_THAT(as<Failed>(dan.try_acquire("scanner")).message, HasSubstr("for another 1 s"));
  service.pass(100ms);
  EXPECT_GT(dan.hold("printer").token, Token{kAfterTheLoss.counts_from});
}

TEST_F(Successor, KeepsTheKeysThatWereInForceAndNoOthers) {
  const Administer::Add reader{{{{Right::kRead, ""}}}};
  const auto removed = administer("removed", reader);
  const auto rotated_out = administer("kept", reader);
  const auto kept = administer("kept", Administer::Rotate{1s});
  administer("removed", Administer::Remove{});
  service.pass(500ms);
  start_over();

  const auto works = [&](nopaxos::Credential credential) {
    return is<Lease>(service.send(Get{"printer"}, {{}, credential}));
  };
  EXPECT_FALSE(works(removed));
  EXPECT_TRUE(works(rotated_out));
  service.pass(500ms);
  EXPECT_FALSE(works(rotated_out));
  EXPECT_TRUE(works(kept));
}

}  // namespace
}  // namespace tidelock::leases
