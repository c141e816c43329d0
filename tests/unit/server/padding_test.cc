#include "server/frontend/padding.h"

#include <gtest/gtest.h>

namespace tidelock::server {
namespace {

TEST(Padding, ItFillsADatagramAndAnswersNoCall) {
  for (std::size_t size = 0; size < wire::kMaxMessage - 4; ++size) {
    const Bytes body(size, 'x');
    const Bytes plain = wire::encode<nopaxos::ToClient>(nopaxos::Answer{{7}, body});
    Bytes padded = plain;
    pad_for_client(padded);

    ASSERT_TRUE(padded.starts_with(plain));
    const bool has_room = plain.size() + 11 <= wire::kFullMessage;
    ASSERT_EQ(padded.size(), has_room ? wire::kFullMessage : plain.size());
    ASSERT_TRUE(wire::decode_each<nopaxos::ToClient>(
        ByteView(padded).substr(plain.size()), [](const nopaxos::ToClient& message) {
          EXPECT_GT(std::get<nopaxos::Answer>(message).call, nopaxos::kMaxCallId);
        }));
  }
}

}  // namespace
}  // namespace tidelock::server
