#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "protocol/wal.h"

namespace tidelock::nopaxos {

// Measures how long a change waits until it is on disk, by following one change at a time.
class DiskTimer {
 public:
  // Everything that has changed so far is on disk once write `needed` is synced.
  void observe(WriteNumber needed, WriteNumber synced, Instant now) {
    if (awaited_ && synced >= *awaited_) {
      recent_ = std::max(now - began_at_, recent_ / 2);
      awaited_.reset();
    }
    if (!awaited_ && needed > synced) {
      awaited_ = needed;
      began_at_ = now;
    }
  }

  [[nodiscard]] Duration pending(Instant now) const { return awaited_ ? now - began_at_ : 0s; }
  // The slowest of the last few writes, the pending one included.
  [[nodiscard]] Duration recent(Instant now) const { return std::max(recent_, pending(now)); }
  [[nodiscard]] Duration finished() const { return recent_; }

 private:
  std::optional<WriteNumber> awaited_;
  Instant began_at_;
  Duration recent_{};
};

}  // namespace tidelock::nopaxos
