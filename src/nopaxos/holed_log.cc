#include "nopaxos/holed_log.h"

#include <algorithm>

namespace tidelock::nopaxos {

HoledLog::HoledLog(std::map<Slot, LoggedEntry> readable, const std::optional<LogEnding>& ending)
    : entries_(std::move(readable)), ending_(ending), unproved_(ending ? ending->last : Slot{}) {
  prove();
}

const LoggedEntry* HoledLog::find(Slot slot) const {
  const auto found = entries_.find(slot);
  return found != entries_.end() ? &found->second : nullptr;
}

Lack HoledLog::lack(Slot snapshot) const {
  const auto above = entries_.lower_bound(unproved_);
  const Slot below = above != entries_.begin() ? std::prev(above)->first : Slot{};
  return {std::min(std::max(below, snapshot).next(), unproved_), unproved_};
}

void HoledLog::offer(const Mark& mark, const Entry& entry) {
  if (mark.slot > unproved_ || lead(unproved_, mark.slot) >= kWindow) return;
  const auto [first, end] = offered_.equal_range(mark.slot);
  const auto is_known = [&](const auto& each) { return each.second.prefix.mark == mark; };
  if (std::any_of(first, end, is_known)) return;
  offered_.emplace(mark.slot, LoggedEntry{{.mark = mark}, entry});
  prove();
}

void HoledLog::prove() {
  for (; unproved_ > Slot{}; unproved_ = unproved_.previous()) {
    const LoggedEntry* own = find(unproved_);
    if (own != nullptr && leads_to_the_end(own->prefix.mark)) continue;
    const auto [first, end] = offered_.equal_range(unproved_);
    const auto fitting = std::find_if(
        first, end, [&](const auto& each) { return leads_to_the_end(each.second.prefix.mark); });
    if (fitting == end) break;
    entries_.insert_or_assign(unproved_, std::move(fitting->second));
  }
  offered_.erase(offered_.upper_bound(unproved_), offered_.end());
}

bool HoledLog::leads_to_the_end(const Mark& mark) const {
  if (!ending_ || mark.slot < unproved_ || mark.slot > ending_->last) return false;
  if (mark.slot == ending_->last) return mark.digest == ending_->digest;
  const LoggedEntry& next = entries_.at(mark.slot.next());
  return Prefix{.mark = mark}.extended_by(next.entry).mark == next.prefix.mark;
}

// A snapshot is of committed slots. So if one of the same history goes beyond this log, or differs
// from it, no entry that it replaces will ever be committed. A laggard drops its log for the same
// reason.
bool HoledLog::is_completed_by(const Prefix& snapshot) const {
  if (!ending_ || snapshot.origin != ending_->origin) return false;
  if (leads_to_the_end(snapshot.mark)) return true;
  return snapshot.birth != Digest{} && snapshot.birth == ending_->birth &&
         snapshot.mark.slot >= std::max(unproved_, ending_->committed);
}

std::vector<const LoggedEntry*> HoledLog::entries_after(const Prefix& snapshot) const {
  std::vector<const LoggedEntry*> entries;
  if (!ending_ || !leads_to_the_end(snapshot.mark)) return entries;
  for (Slot slot = snapshot.mark.slot.next(); slot <= ending_->last; ++slot) {
    entries.push_back(&entries_.at(slot));
  }
  return entries;
}

}  // namespace tidelock::nopaxos
