#pragma once

#include <optional>

#include "nopaxos/state/context.h"
#include "nopaxos/state/log_store.h"

namespace tidelock::nopaxos {

// Decides whether a laggard takes a Shortcut, and gathers what it needs for that. It takes one only
// if the group has waited for a while, and catching up would take some time more.
class Shortcuts {
 public:
  Shortcuts(Context& context, const LogStore& log_store)
      : context_(context), log_store_(log_store) {}

  void receive(ReplicaIndex from, const Shortcut& shortcut);
  // The base to skip to, if `entry` is the one that follows it.
  [[nodiscard]] std::optional<Prefix> take(const LogEntry& entry);

 private:
  [[nodiscard]] bool leads_ahead(const Shortcut& shortcut) const;
  [[nodiscard]] std::uint64_t bytes_to_write(const Shortcut& shortcut) const;

  Context& context_;
  const LogStore& log_store_;
  Slot stalled_at_;  // The highest base that has been offered.
  Instant weighed_at_;
  std::uint64_t weighed_bytes_ = 0;
  std::optional<Shortcut> chosen_;
};

}  // namespace tidelock::nopaxos
