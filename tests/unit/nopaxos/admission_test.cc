#include <gtest/gtest.h>

#include "nopaxos/sequencer/stamper.h"

namespace tidelock::nopaxos {
namespace {

// A stamper with a small queue.
class Admission : public testing::Test, Network, Courier {
 protected:
  bool submit(ByteView body, ConnectionId from = {1}) {
    return stamper_.submit({{from}, ++last_call_, body}, [](ByteView it) { return it == "renew"; });
  }
  void fill_with(ByteView body) {
    while (submit(body)) {
    }
  }

 private:
  void send(Node /*to*/, const Message& /*message*/) override {}
  void multicast(const Message& /*message*/) override {}
  void deliver(const Certificate& /*certificate*/, ByteView /*outputs*/) override {}

  const Settings settings_{.max_queued_bytes = 8 << 10};
  Stamper stamper_{settings_, {}, *this, *this, {}};
  CallId last_call_;
};

TEST_F(Admission, AFloodOfOtherRequestsLeavesRoomForUrgentOnes) {
  fill_with("get");
  EXPECT_TRUE(submit("renew"));
  EXPECT_FALSE(submit("get"));
}

TEST_F(Admission, AFloodOfUrgentRequestsLeavesRoomForEveryOtherClient) {
  fill_with("renew");
  EXPECT_TRUE(submit("get", {7}));
}

}  // namespace
}  // namespace tidelock::nopaxos
