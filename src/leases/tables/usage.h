#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "leases/operations/principal.h"

namespace tidelock::leases {

// How much of something each principal has.
class Usage {
 public:
  void add(PrincipalId owner, std::size_t count = 1) {
    if (owner >= counts_.size()) counts_.resize(owner + 1);
    counts_[owner] += static_cast<std::uint32_t>(count);
    total_ += count;
  }
  void remove(PrincipalId owner, std::size_t count = 1) {
    counts_[owner] -= static_cast<std::uint32_t>(count);
    total_ -= count;
  }

  [[nodiscard]] std::uint32_t of(PrincipalId owner) const {
    return owner < counts_.size() ? counts_[owner] : 0;
  }
  [[nodiscard]] std::size_t total() const { return total_; }

 private:
  std::vector<std::uint32_t> counts_;
  std::size_t total_ = 0;
};

}  // namespace tidelock::leases
