// A worker picks its clients at random, so nearly every access misses the caches. With small pages
// each would miss the address cache as well, which is why its memory is in huge ones.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>

#include "base/error.h"

namespace tidelock::bench {

// Gives the allocator this much memory that has been touched already, and has it keep that.
void warm_heap(std::size_t bytes);

// Zeroed. A page takes up memory only once it is touched.
class Mapping {
 public:
  enum class Sharing { kPrivate, kAcrossFork };

  Mapping(std::size_t bytes, Sharing sharing);

  [[nodiscard]] std::byte* data() const { return memory_.get(); }
  void touch(std::size_t bytes) const;
  void move_into(const Mapping& other, std::size_t bytes) const;  // Frees pages as it goes.

 private:
  std::shared_ptr<std::byte> memory_;
};

template <class T>
[[nodiscard]] std::shared_ptr<T> make_shared_across_fork() {
  const auto mapping = std::make_shared<Mapping>(sizeof(T), Mapping::Sharing::kAcrossFork);
  return {mapping, new (mapping->data()) T{}};
}

// Records that a forked worker appends, and at the end publishes to its parent.
template <class Record>
class Tape {
 public:
  explicit Tape(std::size_t capacity)
      : capacity_(capacity),
        own_(capacity * sizeof(Record), Mapping::Sharing::kPrivate),
        published_(capacity * sizeof(Record), Mapping::Sharing::kAcrossFork) {}

  // Takes the page faults for this many records now, rather than under load.
  void prepare(std::size_t records) { own_.touch(std::min(records, capacity_) * sizeof(Record)); }

  // The record stays where it is until publish().
  Record& append(const Record& record) {
    if (*size_ == capacity_) throw Error("a worker has no room for over {} records", capacity_);
    return *new (own_.data() + (*size_)++ * sizeof(Record)) Record(record);
  }

  void publish() { own_.move_into(published_, *size_ * sizeof(Record)); }
  [[nodiscard]] std::span<const Record> published() const {
    return {reinterpret_cast<const Record*>(published_.data()), *size_};
  }

 private:
  std::size_t capacity_;
  Mapping own_;
  Mapping published_;  // Shared memory often cannot have huge pages.
  std::shared_ptr<std::size_t> size_ = make_shared_across_fork<std::size_t>();
};

}  // namespace tidelock::bench
