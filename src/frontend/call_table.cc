#include "frontend/call_table.h"

#include "base/check.h"

namespace tidelock::frontend {

Call* CallTable::find(const CallKey& key) {
  const auto found = index_.find(key);
  return found == index_.end() ? nullptr : found->second;
}

Call& CallTable::add(const CallKey& key) {
  if (free_.empty()) free_.push_back(&calls_.emplace_back());
  Call& call = *free_.back();
  free_.pop_back();
  call.key = key;
  call.encoded.clear();
  call.replied_at = Instant::min();
  check(index_.emplace(key, &call).second, "a call is added once");
  return call;
}

void CallTable::mark_answered(Call& call) {
  call.stage = Call::Stage::kAnswered;
  answered_.push_back(&call);
  if (answered_.size() <= max_answered_) return;

  forget(*answered_.front());
  answered_.pop_front();
}

void CallTable::forget(Call& call) {
  index_.erase(call.key);
  call.stage = Call::Stage::kFree;
  free_.push_back(&call);
}

}  // namespace tidelock::frontend
