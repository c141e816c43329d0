#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/bytes.h"
#include "leases/lease_clock.h"

namespace tidelock::leases {

// An anchor can be longer than any lease. So after a loss, a space may have to grant no anchor for
// longer than the cluster grants no lease. It is empty below cluster version 5.
class AnchorWaits {
 public:
  static constexpr ByteView kEverySpace{};  // Its wait is the operator's word.

  void set(ByteView space, LeaseTime end) { ends_[Bytes(space)] = end; }
  void prolong(ByteView space, LeaseTime end) { set(space, std::max(end, own_end(space))); }
  void forget_single_spaces() { ends_.erase(ends_.upper_bound(kEverySpace), ends_.end()); }

  [[nodiscard]] LeaseTime end_for(ByteView space) const {
    return std::max(own_end(space), own_end(kEverySpace));
  }
  [[nodiscard]] LeaseTime last_end() const {
    LeaseTime last;
    for (const auto& [space, end] : ends_) last = std::max(last, end);
    return last;
  }
  [[nodiscard]] const auto& ends() const { return ends_; }

 private:
  [[nodiscard]] LeaseTime own_end(ByteView space) const {
    const auto found = ends_.find(space);
    return found != ends_.end() ? found->second : LeaseTime{};
  }

  absl::btree_map<Bytes, LeaseTime, std::less<>> ends_;
};

}  // namespace tidelock::leases
