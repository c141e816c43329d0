#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"
#include "nopaxos/journal.h"

namespace tidelock::nopaxos {

// Measures how long a change waits until it is on disk, by following one change at a time.
class DiskTimer {
 public:
  // Everything that has changed so far is on disk once write `needed` is synced.
  void observe(WriteNumber needed, WriteNumber synced, std::uint64_t device_writes, Instant now) {
    if (std::exchange(device_writes_, device_writes) != device_writes) device_finished_at_ = now;
    if (awaited_ && synced >= *awaited_) {
      recent_ = std::max(now - began_at_, recent_ / 2);
      awaited_.reset();
    }
    if (!awaited_ && needed > synced) {
      awaited_ = needed;
      began_at_ = now;
    }
  }

  // How long the device has been busy with its present write. A large change takes several writes,
  // and must not make the device look slow.
  [[nodiscard]] Duration pending(Instant now) const {
    return awaited_ ? now - std::max(began_at_, device_finished_at_) : 0s;
  }
  // The longest wait of the last few changes, the pending change included.
  [[nodiscard]] Duration recent(Instant now) const {
    return awaited_ ? std::max(recent_, now - began_at_) : recent_;
  }

 private:
  std::optional<WriteNumber> awaited_;
  Instant began_at_;
  Duration recent_{};
  std::uint64_t device_writes_ = 0;
  Instant device_finished_at_;
};

}  // namespace tidelock::nopaxos
