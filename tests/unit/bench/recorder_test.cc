#include "bench/load/recorder.h"

#include <gtest/gtest.h>

#include "unit/bench/notebook.h"

namespace tidelock::bench {
namespace {

class Recorded : public testing::Test {
 protected:
  // A call for the first write of `client`, who asks for a name of its own.
  nopaxos::CallId call(std::uint32_t client, Duration at, bool resolve = false) {
    leases::Write write{.client = {client}, .number = {1}, .operation = leases::Resolve{}};
    if (!resolve) write.operation = leases::Acquire{.name = names_.text(client), .terms = {1s}};
    recorder_.on_call(++last_call_, write, Instant(at));
    return last_call_;
  }
  // Ada's lease, with a TTL of a second from time zero.
  void grant_lease() {
    answer(call(kAda, 0ms), leases::Granted{kLease, 1s}, 1ms);
    extend_validity(kLease, 989ms);
  }
  void begin_renewal(Duration at) { recorder_.expect_renewal(kLease, Instant(at)); }
  void call_release(Duration at) { recorder_.expect_release(kLease, Instant(at)); }
  nopaxos::CallId send(leases::Operation operation, Duration at) {
    ++last_call_;
    const leases::Write write{
        .client = {kAda}, .number = {last_call_.value}, .operation = std::move(operation)};
    recorder_.on_call(last_call_, write, Instant(at));
    return last_call_;
  }
  nopaxos::CallId keep_alive(leases::KeepAlive request, Duration at) {
    request.client = {kAda};
    recorder_.on_call(++last_call_, request, Instant(at));
    return last_call_;
  }
  bool is_offered(Duration due, Duration at) {
    return recorder_.expect_automatic_renewal(kLease, Instant(due), Instant(at));
  }
  std::uint64_t keep_alives() const { return beliefs_.keep_alives; }
  void interrupt() { recorder_.interrupt(); }
  std::vector<NameId> names_in_doubt() { return recorder_.names_in_doubt(); }
  std::uint64_t leases_lost() {
    file_everything();
    return check_history(archive_of(filed())).live_leases_lost;
  }
  void answer(nopaxos::CallId call, const leases::Result& result, Duration at) {
    recorder_.on_answer(call, result, {}, Instant(at));
  }
  void cancel(nopaxos::CallId call) { recorder_.on_cancel(call); }
  void extend_validity(Token token, Duration until) {
    recorder_.on_validity({.token = token, .until = Instant(until)}, {});
  }
  void forget(Token token) { recorder_.forget(token); }
  std::vector<Operation> filed() { return std::exchange(filed_, {}); }
  void file_everything() { recorder_.file_everything(); }
  std::uint64_t violations() {
    file_everything();
    return check_history(archive_of(filed())).violations();
  }

  static constexpr std::uint32_t kAda = 1;
  static constexpr std::uint32_t kBob = 2;
  static constexpr Token kLease{7};
  const leases::Renew kRenew{{kLease}};
  const leases::Result kGone = leases::Failed{leases::Failed::Reason::kGone};
  const leases::Result kComeBackLater = leases::Failed{leases::Failed::Reason::kTooManyInFlight};

 private:
  const Names names_{Workload{.preload = 10}};
  std::vector<Operation> filed_;
  const Filing<Operation> operations_ = [this](const Operation& each) { filed_.push_back(each); };
  ValidityCounts beliefs_;
  Recorder recorder_{operations_, beliefs_, names_};
  nopaxos::CallId last_call_;
};

// One copy of Ada's write is put off, and another is then executed, before Bob's.
TEST_F(Recorded, AWriteThatWasPutOffMayHaveRunSinceItWasFirstSent) {
  answer(call(kAda, 1ms), kComeBackLater, 2ms);
  answer(call(kBob, 3ms), leases::Granted{{8}, 1s}, 4ms);
  answer(call(kAda, 12ms), kComeBackLater, 13ms);
  answer(call(kAda, 23ms, true), leases::Granted{{7}, 1s}, 24ms);
  EXPECT_EQ(violations(), 0);
}

TEST_F(Recorded, ButNotBefore) {
  answer(call(kBob, 1ms), leases::Granted{{8}, 1s}, 2ms);
  answer(call(kAda, 3ms), kComeBackLater, 4ms);
  answer(call(kAda, 14ms), leases::Granted{{7}, 1s}, 15ms);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recorded, TheAnswerToAResolveIsThatOfTheWriteInDoubt) {
  cancel(call(kAda, 1ms));
  answer(call(kBob, 2ms), leases::Granted{{7}, 1s}, 3ms);
  answer(call(kAda, 4ms, true), leases::Granted{{7}, 1s}, 5ms);
  EXPECT_EQ(violations(), 1);  // So the reused token was recorded.
}

TEST_F(Recorded, AGrantIsFiledOnlyOnceItsValidityCanChangeNoMore) {
  answer(call(kAda, 1ms), leases::Granted{{7}, 1s}, 2ms);
  extend_validity({7}, 990ms);
  extend_validity({7}, 1500ms);
  EXPECT_TRUE(filed().empty());
  forget({7});
  EXPECT_EQ(filed().at(0).valid_until, Instant(1500ms));
}

TEST_F(Recorded, AWriteThatIsNeverAnsweredIsFiledAtTheEnd) {
  call(kAda, 1ms);
  cancel(call(kBob, 2ms));
  EXPECT_TRUE(filed().empty());
  file_everything();
  EXPECT_EQ(filed().size(), 2);
}

TEST_F(Recorded, ANameIsInDoubtFromARenewalsBeginningUntilItsSuccess) {
  grant_lease();
  EXPECT_TRUE(names_in_doubt().empty());
  begin_renewal(100ms);
  EXPECT_EQ(names_in_doubt(), std::vector{kAda});
  answer(send(kRenew, 200ms), leases::NotExecuted{}, 300ms);
  EXPECT_EQ(names_in_doubt(), std::vector{kAda});
  answer(send(kRenew, 400ms), leases::Renewed{1s}, 500ms);
  EXPECT_TRUE(names_in_doubt().empty());
}

TEST_F(Recorded, ANameStaysInDoubtAfterItsHolderHasDroppedIt) {
  grant_lease();
  send(kRenew, 200ms);
  forget(kLease);
  EXPECT_EQ(names_in_doubt(), std::vector{kAda});
}

TEST_F(Recorded, AKilledHoldersNameIsNotInDoubt) {
  grant_lease();
  send(kRenew, 200ms);
  begin_renewal(300ms);
  interrupt();
  EXPECT_TRUE(names_in_doubt().empty());
}

TEST_F(Recorded, ALeaseIsLostAlthoughItsRenewalNeverLeftTheClient) {
  grant_lease();
  begin_renewal(100ms);
  answer(send(leases::Release{{kLease}}, 2s), kGone, 2001ms);
  EXPECT_EQ(leases_lost(), 1);
}

TEST_F(Recorded, ALeaseIsNotLostIfItExpiredWhileItsReleaseWaitedInTheClient) {
  grant_lease();
  begin_renewal(100ms);
  call_release(900ms);
  answer(send(leases::Release{{kLease}}, 2s), kGone, 2001ms);
  EXPECT_EQ(leases_lost(), 0);
}

// The client renews a late grant before it hands it over, and gives it back if that takes too long.
class LateGrant : public Recorded {
 protected:
  LateGrant() {
    answer(call(kAda, 0ms), leases::Granted{kLease, 1s}, 400ms);
    answer(send(kRenew, 400ms), leases::NotExecuted{}, 900ms);
  }
  void release_finds_it_gone() { answer(send(leases::Release{{kLease}}, 2s), kGone, 2001ms); }
};

TEST_F(LateGrant, IsNotLostIfItWasNeverHandedOver) {
  release_finds_it_gone();
  EXPECT_EQ(leases_lost(), 0);
}

TEST_F(LateGrant, IsLostIfItWasHandedOver) {
  extend_validity(kLease, 989ms);
  release_finds_it_gone();
  EXPECT_EQ(leases_lost(), 1);
}

TEST_F(LateGrant, MustNotExpireEarlyEitherWay) {
  answer(send(kRenew, 910ms), kGone, 920ms);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recorded, RenewalsThatSharedARequestDoNotMakeALaterOneSeemEarly) {
  grant_lease();
  begin_renewal(100ms);
  begin_renewal(110ms);
  answer(send(kRenew, 120ms), leases::Renewed{1s}, 130ms);
  begin_renewal(1110ms);
  answer(send(kRenew, 1110ms), kGone, 1200ms);
  EXPECT_EQ(leases_lost(), 0);
}

const leases::SeatMask kThirdSeat = "\x04";

TEST_F(Recorded, AKeepAliveExtendsWhatTheCheckerKnowsToBeHeld) {
  grant_lease();
  const leases::KeptAlive kept{.kept = kThirdSeat};
  answer(keep_alive({.joins = {{2, {kLease}}}, .leases = kThirdSeat}, 300ms), kept, 301ms);
  answer(keep_alive({.leases = kThirdSeat}, 600ms), kept, 601ms);
  answer(send(kRenew, 1500ms), kGone, 1501ms);
  EXPECT_EQ(violations(), 1);
  EXPECT_EQ(keep_alives(), 2);
}

TEST_F(Recorded, ASeatThatWasNotKeptProvesNothingButCanShowALostLease) {
  grant_lease();
  answer(keep_alive({.joins = {{2, {kLease}}}, .leases = kThirdSeat}, 300ms), leases::KeptAlive{},
         1100ms);
  answer(send(kRenew, 1100ms), kGone, 1101ms);
  file_everything();
  const Findings findings = check_history(archive_of(filed()));
  EXPECT_EQ(findings.violations(), 0);
  EXPECT_EQ(findings.live_leases_lost, 1);
}

TEST_F(Recorded, ALeaseThatKeepAlivesTakeAlongIsOfferedAsOftenAsItWouldBeDue) {
  grant_lease();
  int offered = 0;
  for (Duration at = 100ms; at <= 32s; at += 100ms) {
    const auto call = keep_alive({.joins = {{2, {kLease}}}, .leases = kThirdSeat}, at);
    offered += is_offered(at + 220ms, at) ? 1 : 0;
    answer(call, leases::KeptAlive{.kept = kThirdSeat}, at + 1ms);
  }
  EXPECT_EQ(offered, 100);
  EXPECT_TRUE(names_in_doubt().empty());
  EXPECT_TRUE(is_offered(32'050ms, 32'050ms));  // A Renew of its own always is.
}

TEST_F(Recorded, AnAnswerThatMatchesNoCallIsAnError) {
  const nopaxos::CallId unrecorded = send(kRenew, 0ms);  // The recorder knows no such lease.
  answer(unrecorded, kGone, 1ms);
  EXPECT_TRUE(filed().empty());
  EXPECT_DEATH(answer(unrecorded, kGone, 2ms), "each answer matches a call");
}

}  // namespace
}  // namespace tidelock::bench
