// A repair with no network: the test offers the entries that peers would.
#pragma once

#include "storage/salvage.h"
#include "unit/storage/machine.h"

namespace tidelock::storage {

// Returns whether it has mended the disk of a machine that has just started.
inline bool mend(Machine& machine, std::span<const LoggedEntry> offered = {}) {
  if (!machine.storage->may_be_mended()) return false;
  machine.settle();
  const std::shared_ptr latest = machine.snapshots().latest();
  const nopaxos::Prefix snapshot = latest ? latest->prefix() : nopaxos::Prefix{};
  Salvage found = machine.storage->salvage(snapshot.mark.slot);
  if (!found.last_write) return false;
  nopaxos::HoledLog log(std::move(found.entries), found.last_write->log);
  for (auto each = offered.rbegin(); each != offered.rend(); ++each) {
    log.offer(each->prefix.mark, each->entry);
  }
  if (!log.is_completed_by(snapshot)) return false;
  machine.storage->mend(*found.last_write, nullptr, log.entries_after(snapshot));
  return true;
}

}  // namespace tidelock::storage
