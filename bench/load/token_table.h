#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "leases/operations/operations.h"

namespace tidelock::bench {

// A value for each of some tokens, with linear probing. A token alone says where its row is, so a
// prefetch needs no earlier one. Abseil's map misses the cache twice, and stalls a worker whenever
// it clears its tombstones. Adding or taking a row invalidates pointers.
template <class Value>
class TokenTable {
 public:
  struct Row {
    leases::Token token = kFree;
    Value value{};
  };

  [[nodiscard]] Value* find(leases::Token token) {
    if (size_ == 0) return nullptr;
    Row& row = rows_[place_for(token)];
    return row.token != kFree ? &row.value : nullptr;
  }

  Value& operator[](leases::Token token) {
    if (2 * size_ >= rows_.size()) reserve(size_ + size_ / 3 + 1);
    Row& row = rows_[place_for(token)];
    size_ += std::exchange(row.token, token) == kFree;
    return row.value;
  }

  std::optional<Value> take(leases::Token token) {
    if (find(token) == nullptr) return std::nullopt;
    std::size_t hole = place_for(token);
    std::optional<Value> taken(std::move(rows_[hole].value));
    // Later rows of the run move back, unless that would put them before their homes.
    for (std::size_t at = after(hole); rows_[at].token != kFree; at = after(at)) {
      if (distance(home(rows_[at].token), at) < distance(hole, at)) continue;
      rows_[std::exchange(hole, at)] = std::move(rows_[at]);
    }
    rows_[hole] = {};
    --size_;
    return taken;
  }

  void reserve(std::size_t count) {
    if (2 * count <= rows_.size()) return;
    for (Row& row : std::exchange(rows_, std::vector<Row>(3 * count))) {
      if (row.token != kFree) rows_[place_for(row.token)] = std::move(row);
    }
  }

  void prefetch(leases::Token token) const {
    if (!rows_.empty()) prefetch_bytes(&rows_[home(token)], 2 * sizeof(Row));
  }

  [[nodiscard]] std::vector<leases::Token> tokens() const {
    std::vector<leases::Token> all;
    for (const Row& row : rows_) {
      if (row.token != kFree) all.push_back(row.token);
    }
    return all;
  }
  void for_each(auto visit) {
    for (Row& row : rows_) {
      if (row.token != kFree) visit(row.value);
    }
  }

 private:
  static constexpr leases::Token kFree{~std::uint64_t{0}};  // A faulty service may well grant zero.

  [[nodiscard]] std::size_t home(leases::Token token) const {
    return (token.value * 0x9e37'79b9'7f4a'7c15 >> 32) * rows_.size() >> 32;
  }
  [[nodiscard]] std::size_t after(std::size_t at) const {
    return at + 1 < rows_.size() ? at + 1 : 0;
  }
  [[nodiscard]] std::size_t distance(std::size_t from, std::size_t to) const {
    return to >= from ? to - from : to + rows_.size() - from;
  }
  // The token's row, or the free one that it would get.
  [[nodiscard]] std::size_t place_for(leases::Token token) const {
    std::size_t at = home(token);
    while (rows_[at].token != token && rows_[at].token != kFree) at = after(at);
    return at;
  }

  std::vector<Row> rows_;  // About half of them are free, or more.
  std::size_t size_ = 0;
};

}  // namespace tidelock::bench
