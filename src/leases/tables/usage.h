#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "leases/principal.h"

namespace tidelock::leases {

// How much of something each principal has.
class Usage {
 public:
  void add(nopaxos::Credential owner) {
    if (principal_of(owner) >= counts_.size()) counts_.resize(principal_of(owner) + 1);
    ++counts_[principal_of(owner)];
    ++total_;
  }
  void remove(nopaxos::Credential owner) {
    --counts_[principal_of(owner)];
    --total_;
  }

  [[nodiscard]] std::uint32_t of(nopaxos::Credential owner) const {
    return principal_of(owner) < counts_.size() ? counts_[principal_of(owner)] : 0;
  }
  [[nodiscard]] std::size_t total() const { return total_; }

 private:
  std::vector<std::uint32_t> counts_;
  std::size_t total_ = 0;
};

}  // namespace tidelock::leases
