#include "frontend/call_table.h"

#include "base/check.h"

namespace tidelock::frontend {

Call* CallTable::find(const CallKey& key) {
  return calls_.find(hash_of(key), [&](const Call& call) { return call.key == key; });
}

Call& CallTable::add(const CallKey& key) {
  check(find(key) == nullptr, "a call is added once");
  Call& call = calls_.add(hash_of(key));
  call.key = key;
  call.encoded.clear();
  call.replied_at = Instant::min();
  // A call's row must have come before its buffer can be asked for.
  constexpr std::size_t kAhead = 4;
  prefetch_row(calls_.upcoming(2 * kAhead));
  if (const Call* soon = calls_.upcoming(kAhead)) prefetch_bytes(soon->encoded.data(), kCacheLine);
  return call;
}

void CallTable::forget(Call& call) {
  call.stage = Call::Stage::kFree;
  calls_.erase(call);
}

}  // namespace tidelock::frontend
