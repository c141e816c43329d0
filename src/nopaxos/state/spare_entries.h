#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "protocol/batch.h"
#include "protocol/journal.h"

namespace tidelock::nopaxos {

// The memory of entries that have left a log, for the next ones of about their size. It is in no
// cache by then, and malloc's sorting of such blocks took a sixth of a busy replica's loop.
class SpareEntries {
 public:
  [[nodiscard]] std::unique_ptr<LoggedEntry> make(const Prefix& prefix, Entry entry) {
    const std::size_t steps = steps_of(entry);
    if (steps == 0) return std::make_unique<LoggedEntry>(LoggedEntry{prefix, std::move(entry)});
    Shelf& shelf = shelves_[steps - 1];
    if (shelf.empty()) {
      shelf.push_back(std::make_unique<LoggedEntry>());
      shelf.back()->entry.emplace<Stamped>().batch.reserve(steps * kStep);
    }
    std::unique_ptr<LoggedEntry> made = std::move(shelf.back());
    shelf.pop_back();
    if (!shelf.empty()) prefetch_row(shelf.back().get());
    made->prefix = prefix;
    std::get<Stamped>(made->entry).batch.assign(std::get<Stamped>(entry).batch);
    return made;
  }

  void take_back(std::unique_ptr<LoggedEntry> logged) {  // It may be null.
    const std::size_t steps = logged ? steps_of(logged->entry) : 0;
    if (steps == 0 || shelves_[steps - 1].size() == kMostOnAShelf) return;
    shelves_[steps - 1].push_back(std::move(logged));
  }

 private:
  using Shelf = std::vector<std::unique_ptr<LoggedEntry>>;

  static constexpr std::size_t kStep = 32;  // Between the sizes of two shelves' batches.
#ifdef __SANITIZE_ADDRESS__
  static constexpr std::size_t kMostOnAShelf = 0;  // So that it sees each use of a freed entry.
#else
  static constexpr std::size_t kMostOnAShelf = 512;
#endif

  // Zero for an entry that belongs on no shelf.
  static std::size_t steps_of(const Entry& entry) {
    const auto* stamped = std::get_if<Stamped>(&entry);
    if (stamped == nullptr || is_tick(stamped->batch) || stamped->batch.size() > kMaxBatch)
      return 0;
    return (stamped->batch.size() + kStep - 1) / kStep;
  }

  std::array<Shelf, (kMaxBatch + kStep - 1) / kStep> shelves_;
};

}  // namespace tidelock::nopaxos
