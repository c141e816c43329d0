#include "nopaxos/state/log.h"

#include <algorithm>

#include "base/check.h"
#include "base/error.h"

namespace tidelock::nopaxos {
namespace {

// About what an entry takes in memory. It is fixed, so that no bound moves with a struct's layout.
constexpr std::size_t kBytesPerEntry = 112;

}  // namespace

const Prefix& Log::tip() const { return entries_.empty() ? base_ : entries_.back().prefix; }

const LoggedEntry* Log::find(Slot slot) const {
  if (slot <= trimmed() || slot > end()) return nullptr;
  return entries_[lead(slot, trimmed()) - 1].logged.get();
}

const Entry* Log::recall(Slot slot, Reader reader) const {
  if (slot <= trimmed() || slot > end()) return nullptr;
  if (const LoggedEntry* logged = find(slot)) return &logged->entry;
  const auto [stored, damaged] = archive_->find(slot);
  if (damaged && reader == Reader::kExecutor) {
    throw Error(
        "slot {} of the journal is damaged; restart this replica to repair it from its peers",
        slot.value);
  }
  if (damaged) last_damaged_ = std::max(last_damaged_, slot);
  if (stored == nullptr) return nullptr;
  check(holds(stored->prefix.mark), "the journal gives back the log's own entry");
  return &stored->entry;
}

const Prefix& Log::prefix(Slot slot) const {
  check(slot >= trimmed() && slot <= end(), "the log covers the slot");
  return slot == trimmed() ? base_ : entries_[lead(slot, trimmed()) - 1].prefix;
}

const ClusterConfig& Log::config_at(Slot slot) const {
  check(slot >= trimmed(), "the log covers the slot");
  return std::prev(std::ranges::upper_bound(configs_, slot, {}, &Configured::from))->config;
}

// A cluster that was made at a later version has a configuration in its first slot.
bool Log::holds_version_1_state() const {
  return end() != Slot{} && config_at(std::max(trimmed(), Slot{1})).version == kVersion1;
}

bool Log::holds(Mark mark) const {
  return mark.slot >= trimmed() && mark.slot <= end() && prefix(mark.slot).mark == mark;
}

std::uint64_t Log::bytes_after(Slot slot) const {
  const std::uint64_t next = lead(slot, trimmed());
  return next < entries_.size() ? bytes_ - entries_[next].bytes_before : 0;
}

std::vector<Slot> Log::noops_after(Slot slot, std::size_t at_most) const {
  const auto first = std::ranges::upper_bound(noops_, slot);
  return {first, first + std::min(noops_.end() - first, static_cast<std::ptrdiff_t>(at_most))};
}

void Log::append(Entry entry) {
  if (const auto* stamped = std::get_if<Stamped>(&entry)) return append_batch(stamped->batch);
  const Prefix longer = tip().extended_by(entry);
  if (longer.last_noop == longer.mark.slot) noops_.push_back(longer.last_noop);
  if (const auto* config = config_in(entry)) {
    configs_.push_back({longer.mark.slot, *config});
  }
  entries_.push_back({longer, bytes_, nullptr});
  entries_.back().logged = std::make_unique<LoggedEntry>(LoggedEntry{longer, std::move(entry)});
  bytes_ += kBytesPerEntry;
}

void Log::append_batch(ByteView batch) {
  const Prefix longer = tip().extended_by_batch(batch_hash(batch));
  entries_.push_back({longer, bytes_, nullptr});
  entries_.back().logged = spares_.make(longer, batch);
  bytes_ += kBytesPerEntry + batch.size();
}

void Log::append(const ArchivedEntry& entry, LogArchive& archive) {
  if (entry.other) return append(*entry.other);
  entries_.push_back({tip().extended_by_batch(entry.hash), bytes_, nullptr});
  bytes_ += kBytesPerEntry + entry.batch_bytes;
  archive_ = &archive;
}

std::vector<Entry> Log::truncate(Slot keep) {
  check(keep >= trimmed(), "what was trimmed was saved, and so is never truncated");
  std::vector<Entry> removed(lead(end(), keep));
  for (auto entry = removed.rbegin(); entry != removed.rend(); ++entry) {
    *entry = std::move(entries_.back().logged->entry);
    bytes_ = entries_.back().bytes_before;
    entries_.pop_back();
  }
  noops_.erase(std::ranges::upper_bound(noops_, keep), noops_.end());
  while (configs_.back().from > keep) configs_.pop_back();
  return removed;
}

void Log::evict(Slot slot, LogArchive& archive) {
  prefetch_after(slot);
  Held& held = entries_.at(lead(slot, trimmed()) - 1);
  if (!std::holds_alternative<Stamped>(held.logged->entry)) return;
  spares_.take_back(std::move(held.logged));
  archive_ = &archive;
}

void Log::trim_one() {
  prefetch_after(trimmed());
  base_ = entries_.front().prefix;
  spares_.take_back(std::move(entries_.front().logged));
  entries_.pop_front();
  if (!noops_.empty() && noops_.front() == trimmed()) noops_.pop_front();
  if (configs_.size() > 1 && configs_[1].from == trimmed()) configs_.pop_front();
}

}  // namespace tidelock::nopaxos
