#pragma once

#include <boost/endian/conversion.hpp>

#include <cstddef>
#include <vector>

#include "base/short_bytes.h"
#include "leases/containers/inline_bytes.h"
#include "leases/containers/pool.h"

namespace tidelock::leases {

// The first sixteen bytes of a text, as a number. Of two texts with different heads, the one with
// the lower head sorts first.
__extension__ using Head = unsigned __int128;
[[nodiscard]] inline Head head_of(ByteView text) {
  const std::uint64_t second = text.size() > 8 ? first_word(text.substr(8)) : 0;
  return Head{boost::endian::endian_reverse(first_word(text))} << 64 |
         boost::endian::endian_reverse(second);
}

[[nodiscard]] std::size_t common_prefix(ByteView one, ByteView other);  // Its length.

// Sorted texts that cut all texts into ranges. Separator i begins range i + 1. A search seldom
// reads them: it compares heads, which are taken after the prefix that they all share.
class Separators {
 public:
  [[nodiscard]] std::size_t range_of(ByteView text) const;
  void prefetch() const;

  void insert(std::size_t at, ByteView text);
  void erase(std::size_t at);
  [[nodiscard]] std::size_t size() const { return texts_.size(); }
  [[nodiscard]] ByteView operator[](std::size_t at) const { return texts_[at]; }

 private:
  using Text = InlineBytes<32>;

  void follow_prefix();

  Text prefix_;
  std::vector<Head, PoolAllocator<Head>> heads_;
  std::vector<Text, PoolAllocator<Text>> texts_;
};

}  // namespace tidelock::leases
