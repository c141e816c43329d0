#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "protocol/batch.h"
#include "protocol/wal.h"

namespace tidelock::nopaxos {

// The memory of entries that have left a log, for the next ones of about their size. Freed entries
// would leave thousands of cold holes in the heap, which every large malloc must search. So it
// keeps them all, and frees some only to make one of another size. The log and its spares then take
// little more than the log ever did. See journal/cpu-outside-execution.md.
class SpareEntries {
 public:
  static constexpr std::size_t kSlack = 4 << 20;  // It frees none while it has fewer bytes.

  [[nodiscard]] std::unique_ptr<LoggedEntry> make(const Prefix& prefix, ByteView batch) {
    const std::size_t steps = steps_of(batch);
    if (steps == 0)
      return std::make_unique<LoggedEntry>(LoggedEntry{prefix, Stamped{Bytes(batch)}});
    Shelf& shelf = shelves_[steps - 1];
    std::unique_ptr<LoggedEntry> made = shelf.empty() ? allocate(steps) : take(steps);
    if (shelf.size() > 1) prefetch_row(shelf[shelf.size() - 2].get());
    if (!shelf.empty()) prefetch_bytes(batch_of(*shelf.back()).data(), steps * kStep);
    made->prefix = prefix;
    batch_of(*made) = batch;
    return made;
  }

  void take_back(std::unique_ptr<LoggedEntry> logged) {  // It may be null.
    const auto* stamped = logged ? std::get_if<Stamped>(&logged->entry) : nullptr;
    const std::size_t steps = stamped != nullptr ? steps_of(stamped->batch) : 0;
    if (steps == 0 || !kKeeps) return;
    shelves_[steps - 1].push_back(std::move(logged));
    bytes_ += bytes_of(steps);
  }

  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  using Shelf = std::vector<std::unique_ptr<LoggedEntry>>;

  static constexpr std::size_t kStep = 32;  // Between the sizes of two shelves' batches.
#ifdef __SANITIZE_ADDRESS__
  static constexpr bool kKeeps = false;  // So that it sees each use of a freed entry.
#else
  static constexpr bool kKeeps = true;
#endif

  // Zero for a batch that belongs on no shelf.
  static std::size_t steps_of(ByteView batch) {
    return is_tick(batch) || batch.size() > kMaxBatch ? 0 : (batch.size() + kStep - 1) / kStep;
  }
  static std::size_t bytes_of(std::size_t steps) { return sizeof(LoggedEntry) + steps * kStep; }
  static Bytes& batch_of(LoggedEntry& spare) { return std::get<Stamped>(spare.entry).batch; }

  std::unique_ptr<LoggedEntry> take(std::size_t steps) {
    Shelf& shelf = shelves_[steps - 1];
    std::unique_ptr<LoggedEntry> spare = std::move(shelf.back());
    shelf.pop_back();
    bytes_ -= bytes_of(steps);
    return spare;
  }

  std::unique_ptr<LoggedEntry> allocate(std::size_t steps) {
    for (const std::size_t before = bytes_; bytes_ > kSlack && before - bytes_ < bytes_of(steps);) {
      take(std::ranges::max_element(shelves_, {}, &Shelf::size) - shelves_.begin() + 1);
    }
    auto made = std::make_unique<LoggedEntry>();
    made->entry.emplace<Stamped>().batch.reserve(steps * kStep);
    return made;
  }

  std::array<Shelf, (kMaxBatch + kStep - 1) / kStep> shelves_;
  std::size_t bytes_ = 0;
};

}  // namespace tidelock::nopaxos
