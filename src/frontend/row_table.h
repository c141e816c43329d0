#pragma once

#include <boost/container/deque.hpp>

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace tidelock::frontend {

// A RowTable keeps this in each row, as `place`.
struct Place {
  std::uint32_t hash = 0;
  std::uint32_t number = 0;  // From 1. Zero is no row.
};

// Rows that are found by a hash. Unlike a library's map, it can prefetch both the index and the
// row, and it erases without reading any other row. The index uses linear probing.
//
// A row's address never changes. An erased row keeps its contents, and is the next to be used.
template <class Row>
class RowTable {
 public:
  [[nodiscard]] Row* find(std::uint32_t hash, auto is_wanted) {
    for (std::size_t at = home(hash); index_[at].number != 0; at = home(at + 1)) {
      if (index_[at].hash != hash) continue;
      if (Row& row = rows_[index_[at].number - 1]; is_wanted(row)) return &row;
    }
    return nullptr;
  }

  [[nodiscard]] Row& add(std::uint32_t hash) {
    if (free_.empty()) grow();
    Row& row = *free_.back();
    free_.pop_back();
    row.place.hash = hash;
    insert(row.place);
    return row;
  }

  void erase(Row& row) {
    std::size_t hole = home(row.place.hash);
    while (index_[hole].number != row.place.number) hole = home(hole + 1);
    // Later entries of the run move back, unless that would put them before their homes.
    for (std::size_t at = home(hole + 1); index_[at].number != 0; at = home(at + 1)) {
      if (home(at - index_[at].hash) < home(at - hole)) continue;
      index_[std::exchange(hole, at)] = index_[at];
    }
    index_[hole] = {};
    free_.push_back(&row);
  }

  void prefetch(Prefetch step, std::uint32_t hash) const {
    if (step == Prefetch::kIndex) return prefetch_object(index_[home(hash)]);
    for (std::size_t at = home(hash); index_[at].number != 0; at = home(at + 1)) {
      if (index_[at].hash == hash) return prefetch_object(rows_[index_[at].number - 1]);
    }
  }

  // The row that add() will return after `others` others, or null if that is a new one.
  [[nodiscard]] const Row* upcoming(std::size_t others) const {
    return others < free_.size() ? free_[free_.size() - 1 - others] : nullptr;
  }

  [[nodiscard]] std::size_t size() const { return rows_.size() - free_.size(); }
  // These two include the erased rows.
  [[nodiscard]] std::size_t rows() const { return rows_.size(); }
  [[nodiscard]] Row& row(std::size_t position) { return rows_[position]; }

 private:
  using Blocks = boost::container::deque_options_t<boost::container::block_size<128>>;

  [[nodiscard]] std::size_t home(std::size_t hash) const { return hash & (index_.size() - 1); }

  void insert(Place place) {
    std::size_t at = home(place.hash);
    while (index_[at].number != 0) at = home(at + 1);
    index_[at] = place;
  }

  void grow() {
    free_.push_back(&rows_.emplace_back());
    rows_.back().place.number = rows_.size();
    if (2 * rows_.size() <= index_.size()) return;
    for (const Place place : std::exchange(index_, std::vector<Place>(2 * index_.size()))) {
      if (place.number != 0) insert(place);
    }
  }

  boost::container::deque<Row, std::allocator<Row>, Blocks> rows_;
  std::vector<Row*> free_;
  std::vector<Place> index_{std::size_t{64}};  // A power of two, and at most half full.
};

}  // namespace tidelock::frontend
