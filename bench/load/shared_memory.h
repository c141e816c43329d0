// Memory that a parent shares with the processes that it forks afterwards.
#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "base/error.h"

namespace tidelock::bench {

// Zeroed. A page takes up memory only once it is touched.
[[nodiscard]] std::shared_ptr<std::byte> map_shared(std::size_t bytes);
void touch_pages(std::byte* memory, std::size_t bytes);

template <class T>
[[nodiscard]] std::shared_ptr<T> make_shared_across_fork() {
  const std::shared_ptr<std::byte> memory = map_shared(sizeof(T));
  return {memory, new (memory.get()) T{}};
}

// Records that a worker appends, and that its parent reads once it has finished. They never move.
template <class Record>
class Tape {
 public:
  explicit Tape(std::size_t capacity)
      : capacity_(capacity), memory_(map_shared(capacity * sizeof(Record))) {}

  // Takes the page faults for this many records now, rather than under load.
  void prepare(std::size_t records) {
    touch_pages(memory_.get(), std::min(records, capacity_) * sizeof(Record));
  }

  Record& append(const Record& record) {
    if (*size_ == capacity_) throw Error("a worker has no room for over {} records", capacity_);
    return *new (memory_.get() + (*size_)++ * sizeof(Record)) Record(record);
  }

  [[nodiscard]] std::span<const Record> records() const {
    return {reinterpret_cast<const Record*>(memory_.get()), *size_};
  }

 private:
  std::size_t capacity_;
  std::shared_ptr<std::byte> memory_;
  std::shared_ptr<std::size_t> size_ = make_shared_across_fork<std::size_t>();
};

}  // namespace tidelock::bench
