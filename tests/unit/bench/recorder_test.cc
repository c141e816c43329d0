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
  void answer(nopaxos::CallId call, const leases::Result& result, Duration at) {
    recorder_.on_answer(call, result, {}, Instant(at));
  }
  void cancel(nopaxos::CallId call) { recorder_.on_cancel(call); }
  void believe(Token token, Duration until) {
    recorder_.on_belief({.token = token, .until = Instant(until)}, {});
  }
  void forget(Token token) { recorder_.forget(token); }
  std::vector<Operation> filed() {
    std::vector<Operation> records;
    operations_.drain([&](const Operation& each) { records.push_back(each); });
    return records;
  }
  void file_everything() { recorder_.file_everything(); }
  std::uint64_t violations() {
    file_everything();
    return check_history(archive_of(filed())).violations();
  }

  static constexpr std::uint32_t kAda = 1;
  static constexpr std::uint32_t kBob = 2;
  const leases::Result kComeBackLater = leases::Failed{leases::Failed::Reason::kTooManyInFlight};

 private:
  const Names names_{Workload{.preload = 10}};
  Ring<Operation> operations_;
  BeliefCounts beliefs_;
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

TEST_F(Recorded, AGrantIsFiledOnlyOnceItsBeliefCanChangeNoMore) {
  answer(call(kAda, 1ms), leases::Granted{{7}, 1s}, 2ms);
  believe({7}, 990ms);
  believe({7}, 1500ms);
  EXPECT_TRUE(filed().empty());
  forget({7});
  EXPECT_EQ(filed().at(0).believed_until, Instant(1500ms));
}

TEST_F(Recorded, AWriteThatIsNeverAnsweredIsFiledAtTheEnd) {
  call(kAda, 1ms);
  cancel(call(kBob, 2ms));
  EXPECT_TRUE(filed().empty());
  file_everything();
  EXPECT_EQ(filed().size(), 2);
}

}  // namespace
}  // namespace tidelock::bench
