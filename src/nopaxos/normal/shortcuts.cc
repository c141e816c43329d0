#include "nopaxos/normal/shortcuts.h"

#include <algorithm>
#include <utility>

namespace tidelock::nopaxos {
namespace {

constexpr Duration kWeighedFor = 1s;

}  // namespace

void Shortcuts::receive(ReplicaIndex from, const Shortcut& shortcut) {
  if (!leads_ahead(shortcut)) return;
  const Slot base = shortcut.base.mark.slot;
  const std::uint64_t left = bytes_to_write(shortcut);
  if (base > stalled_at_) {
    stalled_at_ = base;
    weighed_at_ = context_.now();
    weighed_bytes_ = left;
    chosen_.reset();
  }
  if (!chosen_) {
    if (context_.now() - weighed_at_ < kWeighedFor) return;
    const std::uint64_t done = std::max(weighed_bytes_, left) - left;
    weighed_at_ = context_.now();
    weighed_bytes_ = left;
    if (left <= std::max(done, context_.settings.least_backlog_bytes)) return;
  }
  chosen_ = shortcut;
  context_.send(from, LogRequest{{{base.next().value, 1}}});
}

std::optional<Prefix> Shortcuts::take(const LogEntry& entry) {
  if (!chosen_ || !entry.committed || entry.mark.slot != chosen_->base.mark.slot.next()) return {};
  const Shortcut shortcut = *std::exchange(chosen_, std::nullopt);
  // With the configuration that it has, this replica can run every entry that it votes for.
  if (!leads_ahead(shortcut) || config_in(entry.entry) != nullptr) return {};
  if (shortcut.base.extended_by(entry.entry).mark != entry.mark) return {};
  return shortcut.base;
}

bool Shortcuts::leads_ahead(const Shortcut& shortcut) const {
  const Log& log = log_store_.log();
  return shortcut.base.origin == log.tip().origin && shortcut.base.birth == log.tip().birth &&
         log_store_.may_skip_to(shortcut.base.mark.slot, shortcut.config);
}

std::uint64_t Shortcuts::bytes_to_write(const Shortcut& shortcut) const {
  const Log& log = log_store_.log();
  const std::uint64_t unsynced = log.bytes_after(log_store_.durable_end());
  return shortcut.missing_bytes + unsynced -
         std::min(unsynced, log.bytes_after(shortcut.base.mark.slot));
}

}  // namespace tidelock::nopaxos
