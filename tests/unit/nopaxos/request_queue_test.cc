#include "sequencer/request_queue.h"

#include <gtest/gtest.h>

#include "protocol/callers.h"
#include "protocol/read_messages.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

using enum Priority;

Bytes request(std::size_t body_size, char filler = 'x') {
  return wire::encode(Request{{}, {1}, Bytes(body_size, filler)});
}

struct Requests : testing::Test {
  Bytes pop() {
    BatchWriter batch;
    batch.begin(BatchEncoding::kPlain, {}, {});
    popped = queue.pop(batch);
    return Bytes(batch.finish().substr(wire::encode(BatchHeader{}).size()));
  }

  RequestQueue queue{8};
  RequestCounts popped;
};

TEST_F(Requests, ArePackedInOrderIntoStampsThatFit) {
  ASSERT_TRUE(queue.push(kOrdinary, request(500, 'a')));
  ASSERT_TRUE(queue.push(kOrdinary, request(500, 'b') + request(500, 'c')));
  EXPECT_EQ(queue.count(), 3);
  EXPECT_EQ(pop(), request(500, 'a') + request(500, 'b'));
  EXPECT_EQ(pop(), request(500, 'c'));
  EXPECT_EQ(popped.ordinary, 1);
  EXPECT_TRUE(queue.empty());
  EXPECT_EQ(pop(), "");
}

TEST_F(Requests, UrgentOnesOvertakeAndOrdinaryOnesFillTheRestOfTheStamp) {
  ASSERT_TRUE(queue.push(kOrdinary, request(500, 'a') + request(500, 'b')));
  ASSERT_TRUE(queue.push(kUrgent, request(500, 'u')));
  EXPECT_EQ(pop(), request(500, 'u') + request(500, 'a'));
  EXPECT_EQ(popped.urgent, 1);
  EXPECT_EQ(popped.ordinary, 1);
}

TEST_F(Requests, AFloodOfUrgentOnesLeavesOneStampInEightToTheOthers) {
  for (const Priority priority : kUrgentFirst) {
    for (int i = 0; i < 100; ++i) ASSERT_TRUE(queue.push(priority, request(kMaxRequestBody)));
  }
  std::uint64_t ordinary = 0;
  for (int i = 0; i < 80; ++i, ordinary += popped.ordinary) pop();
  EXPECT_EQ(ordinary, 10);
}

TEST_F(Requests, AMalformedOneIsNeverPacked) {
  EXPECT_FALSE(queue.push(kOrdinary, request(100).substr(0, 50)));
  EXPECT_FALSE(queue.push(kUrgent, request(kMaxRequestBody + 1)));
  EXPECT_TRUE(queue.empty());
}

TEST_F(Requests, TheQueueIsBoundedAndOrdinaryOnesLeaveRoomForUrgentOnes) {
  const Bytes longest = request(kMaxRequestBody);
  while (queue.push(kOrdinary, longest)) ASSERT_LT(queue.bytes(), 64U << 20);
  EXPECT_TRUE(queue.push(kUrgent, longest));
}

TEST_F(Requests, AProxyMayReadAsTheOperatorButNotWrite) {
  for (const Priority priority : {kOrdinary, kUrgent}) {
    for (int tag = 0; tag < 256; ++tag) {
      const auto takes = [&](Credential credential, Confinement from) {
        const Bytes body{static_cast<char>(tag), 0};
        return queue.push(priority, wire::encode(Request{{{}, credential}, {0x105}, body}), from) &&
               !pop().empty();
      };
      EXPECT_EQ(takes(kOperatorCredential, {FrontendId{5}}), is_read_tag(tag));
      EXPECT_TRUE(queue.empty());
      EXPECT_TRUE(takes(kOperatorCredential, {}));
      EXPECT_TRUE(takes({1}, {FrontendId{5}}));
    }
  }
}

TEST_F(Requests, AProxyGetsNoAnswerSentToAnotherFrontend) {
  const auto takes = [&](CallId call) {
    return queue.push(kUrgent, wire::encode(Request{{{}, {1}}, call, "x"}), {FrontendId{0}});
  };
  EXPECT_FALSE(takes(through({1}, {7})));
  EXPECT_FALSE(takes({})) << "its answer would be a notice, which every frontend gets";
  EXPECT_TRUE(queue.empty());
  EXPECT_TRUE(takes(through({0}, {7})));
}

}  // namespace
}  // namespace tidelock::nopaxos
