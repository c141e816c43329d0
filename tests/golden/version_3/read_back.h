#pragma once

#include "golden/golden.h"
#include "wire/protobuf.h"

namespace tidelock::golden {

// A later release may add fields, but must read the released bytes as the same values.
template <class Body>
void expect_read_back(const std::string& file, const Body& sample) {
  const Bytes ours = wire::protobuf::encode(sample);
  const auto read = wire::protobuf::decode<Body>(recorded(file, [&] { return ours; }));
  ASSERT_TRUE(read) << file;
  EXPECT_EQ(hex(wire::protobuf::encode(*read)), hex(ours)) << file;
}

}  // namespace tidelock::golden
