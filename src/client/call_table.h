#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "protocol/entry.h"

namespace tidelock::client {

// Something for each open call of a connection, in the order of their ids. Calls are numbered in a
// row and end in about that order, so an array serves: an id says where to look, and the holes are
// closed once they are the majority. Adding or taking a call invalidates pointers and iterators.
template <class Value>
class CallTable {
 public:
  struct Row {
    nopaxos::CallId id;
    Value value;
  };

 private:
  struct Slot {
    Row row;
    bool open = true;
  };

 public:
  class Iterator {
   public:
    Iterator(Slot* at, Slot* end) : at_(at), end_(end) { skip_holes(); }

    Row& operator*() const { return at_->row; }
    void operator++() {
      ++at_;
      skip_holes();
    }
    bool operator==(const Iterator&) const = default;

   private:
    void skip_holes() {
      while (at_ != end_ && !at_->open) ++at_;
    }

    Slot* at_;
    Slot* end_;
  };

  struct Range {
    [[nodiscard]] Iterator begin() const { return {first, last}; }
    [[nodiscard]] Iterator end() const { return {last, last}; }

    Slot* first;
    Slot* last;
  };

  // `id` is above all that the table has.
  Value& add(nopaxos::CallId id) {
    ++open_;
    Slot& slot = slots_.emplace_back();
    prefetch_bytes(&slot + 1, 2 * sizeof(Slot));
    slot.row.id = id;
    return slot.row.value;
  }

  [[nodiscard]] Value* find(nopaxos::CallId id) {
    Slot* slot = slot_of(id);
    return slot != nullptr ? &slot->row.value : nullptr;
  }

  std::optional<Value> take(nopaxos::CallId id) {
    Slot* slot = slot_of(id);
    if (slot == nullptr) return std::nullopt;
    prefetch_bytes(slot + 1, 3 * sizeof(Slot));
    std::optional<Value> value(std::move(slot->row.value));
    slot->open = false;
    if (--open_ == 0) {
      slots_.clear();
      index_.reset();
    }
    if (slots_.size() > 2 * open_ + kSpareHoles) close_holes();
    return value;
  }

  [[nodiscard]] bool empty() const { return open_ == 0; }
  [[nodiscard]] std::size_t size() const { return open_; }
  [[nodiscard]] Iterator begin() { return {slots_.begin(), slots_.end()}; }
  [[nodiscard]] Iterator end() { return {slots_.end(), slots_.end()}; }
  [[nodiscard]] Range between(nopaxos::CallId after, nopaxos::CallId through) {
    return {lower_bound(after.next()), lower_bound(through.next())};
  }

 private:
  static constexpr std::size_t kSpareHoles = 32;

  // Finds the calls that were open when the holes were last closed. A search among thousands would
  // miss the cache at each step. The last bucket has no end, since later calls may fall into it.
  struct Index {
    std::uint64_t first_id = 0;
    unsigned shift = 0;                 // From an id's distance to its bucket.
    std::vector<std::uint32_t> starts;  // The first slot of each bucket.

    [[nodiscard]] std::uint64_t bucket_of(nopaxos::CallId id) const {
      return (id.value - first_id) >> shift;
    }
  };

  [[nodiscard]] Slot* lower_bound(nopaxos::CallId id) {
    if (slots_.empty() || id > slots_.back().row.id) return slots_.end();
    // It is here, unless holes after it have been closed.
    const std::size_t from_back = slots_.back().row.id.value - id.value;
    Slot* slot = &slots_.back() - std::min(from_back, slots_.size() - 1);
    if (slot->row.id >= id) return slot;
    Slot* end = slots_.end();
    if (index_ && index_->bucket_of(id) + 1 < index_->starts.size()) {
      slot = slots_.begin() + index_->starts[index_->bucket_of(id)];
      end = slots_.begin() + index_->starts[index_->bucket_of(id) + 1];
    }
    return std::partition_point(slot, end, [&](Slot& it) { return it.row.id < id; });
  }

  [[nodiscard]] Slot* slot_of(nopaxos::CallId id) {
    Slot* slot = lower_bound(id);
    return slot != slots_.end() && slot->row.id == id && slot->open ? slot : nullptr;
  }

  void close_holes() {
    slots_.erase(std::remove_if(slots_.begin(), slots_.end(), [](Slot& it) { return !it.open; }),
                 slots_.end());
    if (slots_.capacity() > 16 * (open_ + kSpareHoles)) slots_.shrink_to_fit();
    open_ > kSpareHoles ? build_index() : index_.reset();
  }

  void build_index() {
    if (!index_) index_ = std::make_unique<Index>();
    auto& [first_id, shift, starts] = *index_;
    first_id = slots_.front().row.id.value;
    shift = std::bit_width((slots_.back().row.id.value - first_id) / (8 * slots_.size()));
    starts.clear();
    for (std::uint32_t i = 0; i < slots_.size(); ++i) {
      while (starts.size() <= index_->bucket_of(slots_[i].row.id)) starts.push_back(i);
    }
  }

  absl::InlinedVector<Slot, 1> slots_;
  std::size_t open_ = 0;
  std::unique_ptr<Index> index_;  // Null if they were few.
};

}  // namespace tidelock::client
