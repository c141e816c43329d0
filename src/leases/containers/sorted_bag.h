#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace tidelock::leases {

// A multiset of a thousand small values at most, in one array.
template <class T>
class SortedBag {
 public:
  void insert(T value) { values_.insert(std::ranges::upper_bound(values_, value), value); }
  // Removes one copy of `value`, which must be here.
  void erase(T value) { values_.erase(std::ranges::upper_bound(values_, value) - 1); }

  [[nodiscard]] bool contains(T value) const { return std::ranges::binary_search(values_, value); }
  [[nodiscard]] T lowest_or(T fallback) const { return values_.empty() ? fallback : values_[0]; }

 private:
  absl::InlinedVector<T, 2> values_;
};

}  // namespace tidelock::leases
