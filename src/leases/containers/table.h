#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <new>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "leases/containers/background_encoder.h"
#include "leases/containers/chunked_array.h"
#include "leases/containers/poison.h"
#include "leases/containers/position_set.h"
#include "leases/containers/prefetch_burst.h"
#include "leases/containers/snapshot_format.h"

namespace tidelock::leases {

// Rows that can be saved as they were at one moment, while they go on changing. Everyone else holds
// rows by const reference, so every change passes through here: the first one after
// begin_snapshot() saves the old row, and a scan saves those that nobody has touched. The scan may
// lend whole chunks to another thread. A change to such a chunk waits until it has been saved.
//
// A new row takes the lowest free position, and snapshots keep positions. So every replica has each
// row in the same place, and all can clear expired ones away in the same order with no timers.
template <class Row>
class Table {
 public:
  const Row& add(Row row) {
    return add_made([&] { return std::move(row); });
  }
  // The same for the row that `make` returns, which is built in its place.
  const Row& add_made(const auto& make) {
    const bool appends = holes_.empty();
    const Position position = appends ? shape_.end++ : holes_.lowest();
    if (!appends) holes_.erase(position);
    reclaim(position);
    ++shape_.rows;
    return fill(position, make);
  }
  // Adds the cells that the next few rows will take.
  void prefetch_to_add(std::size_t count, PrefetchBurst& burst) const {
    for (Position at = holes_.empty() ? shape_.end : holes_.lowest(); count > 0; --count) {
      burst.add_row(cells_.find(at));
      at = at < shape_.end ? holes_.next_after(at).value_or(shape_.end) : at + 1;
    }
  }
  // Adds what it takes to find a position, to free it, and to fill it again.
  void prefetch_way_to(Position position, PrefetchBurst& burst) const {
    burst.add_line(holes_.word_of(position));
    burst.add_line(cells_.link_to(position));
  }

  Row& edit(const Row& row) { return open(row); }
  // Like edit(), but a snapshot need not save the row now. Row::keep_unamended() is called before
  // the first such change in each snapshot, and save_unamended() then takes the place of save().
  Row& amend(const Row& row) {
    Cell& cell = cell_of(row);
    if (reclaim(cell.position) && cell.saved_for < amended_for(snapshot_number_)) {
      cell.saved_for = amended_for(snapshot_number_);
      cell.keep_unamended();
    }
    return cell;
  }

  void remove(const Row& row) {
    Cell& cell = open(row);
    holes_.insert(cell.position);
    cells_.clear(cell);
    if constexpr (kIsGuarded) poison(row, Row::kReadableWhenFree);
    --shape_.rows;
  }

  // Goes on round the table, at most once. Each position costs one of the `steps`, and as many
  // more as `visit` returns.
  void collect_garbage(std::size_t steps, auto visit) {
    for (std::size_t left = shape_.end, spent = 0; left > 0 && spent < steps; --left, ++spent) {
      if (shape_.gc_position >= shape_.end) shape_.gc_position = 0;
      prefetch(shape_.gc_position + kRowsAhead);
      const Cell& cell = cells_[shape_.gc_position++];
      if (cell.in_use()) spent += visit(cell);
    }
  }

  // For prefetching: visits the rows among the garbage collector's next positions, up to the
  // table's end.
  void ahead_of_gc(std::size_t steps, const auto& visit) const {
    for (Position next = shape_.gc_position; next < shape_.end && steps > 0; ++next, --steps) {
      if (const Row* row = at(next)) visit(*row);
    }
  }

  [[nodiscard]] const Row* at(Position position) const {
    const Cell* cell = cells_.find(position);
    return cell != nullptr && cell->in_use() ? cell : nullptr;
  }
  // For a position that has a row. It does not wait to read that.
  [[nodiscard]] const Row& known_at(Position position) const { return *cells_.find(position); }
  // Calls `visit(row, exists)` for `count` positions of one chunk, the last first, or for none if
  // none has a row. A row that does not exist is Row{}.
  void each_among(Position first, std::size_t count, const auto& visit) const {
    const std::span cells = cells_among(first, count);
    for (auto cell = cells.rbegin(); cell != cells.rend(); ++cell)
      visit(row_or_blank(*cell), cell->in_use());
  }
  void prefetch_among(Position first, std::size_t count) const {  // Their starts.
    for (const Cell& cell : cells_among(first, count)) prefetch_line(&cell);
  }
  void prefetch(Position position) const { prefetch_line(cells_.find(position)); }  // Its start.
  [[nodiscard]] static Position position_of(const Row& row) {
    return static_cast<const Cell&>(row).position;
  }
  [[nodiscard]] std::size_t size() const { return shape_.rows; }
  [[nodiscard]] TableShape shape() const { return shape_; }

  void for_each(auto use) {
    for (Position position = 0; position < shape_.end; ++position) {
      if (cells_[position].in_use()) use(position, cells_[position]);
    }
  }

  // From now on rows are appended to `out`, by save(out, position, row).
  void begin_snapshot(Bytes& out) {
    snapshot_ = &out;
    encoder_ = nullptr;
    snapshot_number_ += 2;
    scanned_ = 0;
    scan_end_ = shape_.end;
  }

  // Scans a few rows. Returns true once all are saved.
  bool continue_snapshot() {
    const Position stop = std::min(scanned_ + kScanRows, scan_end_);
    while (scanned_ < stop && snapshot_->size() < kScanBytes) {
      save_unless_saved(*snapshot_, cells_[scanned_++], snapshot_number_);
    }
    return scanned_ == scan_end_;
  }
  // In place of that, for rows that are all small. `encoder` must be new at the first call, and
  // last until the snapshot ends. The next scanned rows replace `rows`.
  bool continue_snapshot(BackgroundEncoder& encoder, Bytes& rows) {
    encoder_ = &encoder;
    encoder.refill([this]() -> BackgroundEncoder::Encode {
      if (scanned_ >= scan_end_) return {};
      const Cell* first = &cells_[std::exchange(scanned_, scanned_ + kScanRows)];
      return [first, number = snapshot_number_](Bytes& out) {
        const std::span chunk(first, kScanRows);
        out.reserve(kScanBytes);
        for (const Cell& cell : chunk) prefetch_to_save(row_or_blank(cell));
        for (const Cell& cell : chunk) save_unless_saved(out, cell, number);
      };
    });
    if (!encoder.empty()) rows = encoder.take();
    return scanned_ >= scan_end_ && encoder.empty();
  }

  void prefetch_for_saving(std::size_t first, std::size_t end) const {
    if constexpr (requires(const Row& row) { prefetch_to_save(row); }) {
      for (std::size_t next = first; next < std::min<std::size_t>(end, shape_.end); ++next) {
        if (const Cell* cell = cells_.find(next)) prefetch_to_save(row_or_blank(*cell));
      }
    }
  }

  void end_snapshot() { snapshot_ = nullptr; }

  // Restoring goes in three stages, on a table with no rows. Each fails on what cannot be.
  [[nodiscard]] bool begin_restore(TableShape shape, std::size_t most_rows) {
    shape_ = {.end = shape.end, .gc_position = shape.gc_position};
    rows_to_restore_ = shape.rows;
    if (shape.end > most_rows) return false;
    holes_.fill_below(shape.end);
    return true;
  }
  [[nodiscard]] const Row* restore(Position position, Row row) {
    return reserve(position) ? &fill(position, [&] { return std::move(row); }) : nullptr;
  }
  [[nodiscard]] bool finish_restore() const { return shape_.rows == rows_to_restore_; }

  // The two halves of restore(). Other threads may fill the positions that one has reserved, once
  // prefetch_to_restore() has made their chunks. See ChunkedArray::share_below().
  [[nodiscard]] bool reserve(Position position) {
    if (!holes_.contains(position)) return false;
    holes_.erase(position);
    ++shape_.rows;
    return true;
  }
  // A free cell owns nothing, so it is overwritten without waiting to read it.
  const Row& fill(Position position, const auto& make) {
    unpoison(cells_[position]);
    return *new (&cells_[position]) Cell{{position, snapshot_number_}, make()};
  }
  void share_below(Position end) { cells_.share_below(end); }
  void prefetch_to_restore(Position position) {
    if (position < shape_.end) prefetch_aligned_row(&cells_[position]);
  }
  // Puts all the rows in an empty HashIndex. False if two have the same key.
  [[nodiscard]] bool index_all(auto& index) const {
    const auto row_at = [this](std::size_t position) {
      return at(static_cast<Position>(position));
    };
    return index.insert_all(shape_.end, row_at).empty();
  }

  // Frees a few rows. Returns true once none is left.
  bool dismantle() { return cells_.dismantle(); }

 private:
  static constexpr Position kRowsAhead = 16;  // Prefetched by the garbage collector.
  static constexpr Position kScanRows = kChunkSize;
  static constexpr std::size_t kScanBytes = 16 << 10;

  struct Label {
    Position position = 0;
    // The latest snapshot that has this row or must not have it, or else amended_for() the latest.
    std::uint32_t saved_for = 0;

    [[nodiscard]] bool in_use() const { return saved_for != 0; }
  };
  struct alignas(kCacheLine) Cell : Label, Row {};

  // Such a row is poisoned once it has been removed. See poison.h.
  static constexpr bool kIsGuarded = requires { Row::kReadableWhenFree; };
  static const Row& row_or_blank(const Cell& cell) {
    if constexpr (kPoisonsFreeRows) {
      static const Row kBlank{};
      if (!cell.in_use()) return kBlank;
    }
    return cell;
  }

  [[nodiscard]] std::span<const Cell> cells_among(Position first, std::size_t count) const {
    const Cell* cells = cells_.find(first);
    return {cells, cells != nullptr ? count : 0};
  }

  static Cell& cell_of(const Row& row) { return static_cast<Cell&>(const_cast<Row&>(row)); }
  static constexpr std::uint32_t amended_for(std::uint32_t snapshot) { return snapshot - 1; }

  // Must precede any change at `position`. Returns whether a snapshot's scan has yet to get there.
  bool reclaim(Position position) {
    if (snapshot_ == nullptr) return false;
    if (position >= scanned_) return true;
    if (encoder_ != nullptr) encoder_->finish(position / kScanRows);
    return false;
  }

  Cell& open(const Row& row) {
    Cell& cell = cell_of(row);
    if (reclaim(cell.position) && cell.saved_for != snapshot_number_) {
      save_unless_saved(*snapshot_, cell, snapshot_number_);
      cell.saved_for = snapshot_number_;
    }
    return cell;
  }

  [[gnu::noinline]] static void save_unless_saved(Bytes& out, const Cell& cell,
                                                  std::uint32_t snapshot) {
    if (!cell.in_use() || cell.saved_for == snapshot) return;
    if constexpr (requires(Row& row) { row.keep_unamended(); }) {
      if (cell.saved_for == amended_for(snapshot)) return save_unamended(out, cell.position, cell);
    }
    save(out, cell.position, static_cast<const Row&>(cell));
  }

  ChunkedArray<Cell> cells_;
  std::uint32_t snapshot_number_ = 1;  // Odd.
  [[maybe_unused]] std::array<char, kCacheLine>
      apart_{};  // fill() reads those, and reserve() writes these.
  TableShape shape_;
  PositionSet holes_;

  Bytes* snapshot_ = nullptr;
  BackgroundEncoder* encoder_ = nullptr;
  Position scanned_ = 0;  // The rows below this are saved, or lent to the encoder.
  Position scan_end_ = 0;
  std::uint32_t rows_to_restore_ = 0;
};

}  // namespace tidelock::leases
