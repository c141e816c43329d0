#include "nopaxos/replica/bulk_requests.h"

#include <gtest/gtest.h>

#include <vector>

#include "nopaxos/runs.h"

namespace tidelock::nopaxos {
namespace {

Message bulk(std::uint64_t first) { return LogRequest{{{first, kMostPerRequest}}}; }

TEST(BulkRequests, APileIsAnsweredInOrderAndAFewInEachTurn) {
  BulkRequests requests;
  std::vector<std::uint64_t> answered;
  const auto answer = [&](ReplicaIndex, const Message& message) {
    answered.push_back(std::get<LogRequest>(message).slots.front().first);
  };
  constexpr std::size_t kTurns = 5;
  for (std::uint64_t i = 0; i < kTurns * BulkRequests::kPerTurn; ++i) {
    EXPECT_FALSE(requests.admit(1, bulk(i))) << "the turn's votes go first";
  }
  for (std::size_t turn = 1; turn <= kTurns; ++turn) {
    EXPECT_EQ(requests.end_turn(answer), turn < kTurns);
    EXPECT_EQ(answered.size(), turn * BulkRequests::kPerTurn);
  }
  EXPECT_TRUE(std::ranges::is_sorted(answered));
}

TEST(BulkRequests, AVotersGapAndOtherMessagesPassThePile) {
  BulkRequests requests;
  while (requests.admit(1, bulk(1))) continue;
  EXPECT_FALSE(requests.admit(1, GapRequest{{}, {{1, kMostPerRequest}}}));
  EXPECT_FALSE(requests.admit(1, ChunkRequest{{}, {{1, kMostPerRequest}}}));
  EXPECT_TRUE(requests.admit(2, GapRequest{{}, {{1, 3}}}));
  EXPECT_TRUE(requests.admit(2, Sync{}));
}

TEST(BulkRequests, ThePileIsBounded) {
  BulkRequests requests;
  std::size_t answered = 0;
  for (std::size_t i = 0; i < 2 * BulkRequests::kMostWaiting; ++i) {
    answered += requests.admit(1, bulk(i)) ? 1 : 0;
  }
  while (requests.end_turn([&](ReplicaIndex, const Message&) { ++answered; })) continue;
  EXPECT_EQ(answered, BulkRequests::kMostWaiting);
}

}  // namespace
}  // namespace tidelock::nopaxos
