#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace tidelock::leases {

// Rows that never move, and that can be saved as they were at one moment while they go on changing.
// Everyone else holds rows by const reference, so every change passes through here: the first one
// after begin_snapshot() saves the old row, and a scan saves those that nobody has touched.
//
// Where a row lies, and so the order of a snapshot, differs between replicas and means nothing.
template <class Row>
class Table {
 public:
  const Row& add(Row row) {
    if (free_.empty()) grow();
    Cell& cell = *free_.back();
    free_.pop_back();
    cell = {std::move(row), snapshot_number_};
    return cell;
  }

  Row& edit(const Row& row) {
    auto& cell = static_cast<Cell&>(const_cast<Row&>(row));
    if (snapshot_ != nullptr) save_once(cell);
    return cell;
  }

  void remove(const Row& row) {
    auto& cell = static_cast<Cell&>(edit(row));
    std::exchange(cell, {});  // Unlike an assignment, this frees the row's strings.
    free_.push_back(&cell);
  }

  [[nodiscard]] std::size_t size() const { return chunks_.size() * kChunkRows - free_.size(); }

  void for_each(auto use) const {
    for (const auto& chunk : chunks_) {
      for (const Cell& cell : *chunk) {
        if (cell.saved_for != kFree) use(cell);
      }
    }
  }

  // From now on rows are appended to `out`, by save(out, row).
  void begin_snapshot(Bytes& out) {
    snapshot_ = &out;
    ++snapshot_number_;
    unscanned_ = chunks_.size() * kChunkRows;
  }

  // Scans a few rows. Returns true once all are saved.
  bool continue_snapshot() {
    const std::size_t stop = unscanned_ - std::min(unscanned_, kScanRows);
    while (unscanned_ > stop && snapshot_->size() < kScanBytes) {
      --unscanned_;
      save_once((*chunks_[unscanned_ / kChunkRows])[unscanned_ % kChunkRows]);
    }
    return unscanned_ == 0;
  }

  void end_snapshot() { snapshot_ = nullptr; }

 private:
  static constexpr std::size_t kChunkRows = 128;
  static constexpr std::size_t kScanRows = 128;
  static constexpr std::size_t kScanBytes = 256 << 10;
  static constexpr std::uint64_t kFree = 0;

  struct Cell : Row {
    std::uint64_t saved_for = kFree;  // The latest snapshot that has this row or must not have it.
  };
  using Chunk = std::array<Cell, kChunkRows>;

  void grow() {
    for (Cell& cell : *chunks_.emplace_back(std::make_unique<Chunk>())) free_.push_back(&cell);
  }

  void save_once(Cell& cell) {
    if (cell.saved_for == kFree || cell.saved_for == snapshot_number_) return;
    save(*snapshot_, cell);
    cell.saved_for = snapshot_number_;
  }

  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::deque<Cell*> free_;
  Bytes* snapshot_ = nullptr;
  std::uint64_t snapshot_number_ = 1;
  std::size_t unscanned_ = 0;
};

}  // namespace tidelock::leases
