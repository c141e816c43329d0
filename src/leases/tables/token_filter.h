#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "leases/operations/operations.h"

namespace tidelock::leases {

// Counts a table's tokens above some floor, in few enough bins to stay in the cache. While those
// tokens are few, it rules out most others with no look at the index.
class TokenFilter {
 public:
  explicit TokenFilter(Token floor = kNoFloor) : floor_(floor) {}

  [[nodiscard]] bool is_in_use() const { return floor_ != kNoFloor; }
  void add(Token token) {
    if (token > floor_) ++counts_[bin_of(token)];
  }
  void remove(Token token) {
    if (token > floor_) --counts_[bin_of(token)];
  }
  [[nodiscard]] bool may_have(Token token) const {
    return token <= floor_ || counts_[bin_of(token)] > 0;
  }

 private:
  static constexpr Token kNoFloor{~std::uint64_t{0}};
  static constexpr std::size_t kBins = 512;
  static std::size_t bin_of(Token token) { return token.value % kBins; }

  Token floor_;
  std::array<std::uint32_t, kBins> counts_{};
};

}  // namespace tidelock::leases
