#pragma once

#include <set>
#include <utility>

#include "capi/call.h"

namespace tidelock::capi {

// The calls of tidelock_lease_await_doubt on one lease object. A token would not do as a key, since
// it passes to another object at a hand-off. This is part of the engine's core.
class Doubters {
 public:
  void add(tidelock_call::Pointer call) { calls_.insert(std::move(call)); }
  // Ends all the calls.
  void tell() {
    for (const tidelock_call::Pointer& call : std::exchange(calls_, {})) call->finish<Done>(Done{});
  }
  // Ends one of them, unless it has ended.
  void dismiss(const tidelock_call::Pointer& call) {
    if (calls_.erase(call) > 0) call->finish<Done>(Done{});
  }

 private:
  std::set<tidelock_call::Pointer> calls_;
};

}  // namespace tidelock::capi
