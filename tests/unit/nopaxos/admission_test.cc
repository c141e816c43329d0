#include "nopaxos/sequencer/admission.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

class Admitting : public testing::Test {
 protected:
  bool submit(ByteView body, ConnectionId from = {1}) {
    const auto is_urgent = [](ByteView it) { return it == "renew"; };
    return admission_.admit({{from}, ++last_call_, body}, is_urgent, false);
  }
  void submit_again(CallId call) {
    ASSERT_TRUE(admission_.admit(
        {{{1}}, call, "renew"}, [](ByteView) { return true; }, true));
  }
  [[nodiscard]] std::size_t waiting() const { return admission_.count(); }
  void fill_with(ByteView body) {
    while (submit(body)) {
    }
  }
  int stamps_until(ByteView body) {
    int stamps = 1;
    while (!admission_.empty() && admission_.pop().requests.find(body) == Bytes::npos) ++stamps;
    return stamps;
  }

 private:
  Admission admission_{64 << 10};
  CallId last_call_;
};

TEST_F(Admitting, AFloodOfOtherRequestsLeavesRoomForUrgentOnesWhichOvertakeIt) {
  fill_with("get");
  EXPECT_TRUE(submit("renew"));
  EXPECT_FALSE(submit("get"));
  EXPECT_LE(stamps_until("renew"), 2);
}

TEST_F(Admitting, AFloodOfUrgentRequestsLeavesRoomForEveryOtherClient) {
  fill_with("renew");
  EXPECT_TRUE(submit("renew", {6}));
  EXPECT_TRUE(submit("get", {7}));
  EXPECT_LE(stamps_until("get"), 8);
}

TEST_F(Admitting, NoCopyJoinsARequestThatStillWaits) {
  for (int round = 0; round < 3; ++round) {
    for (CallId call{1}; call.value <= 2000; ++call) submit_again(call);
  }
  EXPECT_EQ(waiting(), 2000);

  stamps_until("nothing");
  submit_again({1});
  EXPECT_EQ(waiting(), 1);
}

}  // namespace
}  // namespace tidelock::nopaxos
