#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <memory>
#include <vector>

#include "leases/containers/poison.h"
#include "leases/containers/pool.h"

namespace tidelock::leases {

inline constexpr std::size_t kChunkSize = 128;  // The elements of a chunk are adjacent.

// An endless array whose elements never move. It is allocated in small chunks as they are first
// touched, so growing never takes long.
template <class T>
class ChunkedArray {
 public:
  T& operator[](std::size_t i) {
    const std::size_t chunk = i / kChunkSize;
    if (chunk >= chunks_.size() || !chunks_[chunk]) add_chunk(chunk);
    return chunks_[chunk]->elements[i % kChunkSize];
  }

  // Afterwards, threads may use operator[] at the same time on different chunks below `end`.
  void share_below(std::size_t end) {
    chunks_.resize(std::max(chunks_.size(), (end + kChunkSize - 1) / kChunkSize));
  }

  // Null if its chunk was never touched. Several threads may call this.
  [[nodiscard]] T* find(std::size_t i) const {
    const std::size_t chunk = i / kChunkSize;
    return chunk < chunks_.size() && chunks_[chunk] ? &chunks_[chunk]->elements[i % kChunkSize]
                                                    : nullptr;
  }
  // For prefetching the way to an element.
  [[nodiscard]] const void* link_to(std::size_t i) const {
    return i / kChunkSize < chunks_.size() ? &chunks_[i / kChunkSize] : nullptr;
  }

  [[nodiscard]] ChunkedArray copy() const {
    ChunkedArray made;
    made.chunks_.reserve(chunks_.size());
    for (const auto& chunk : chunks_) {
      made.chunks_.push_back(chunk ? std::make_unique<Chunk>(*chunk) : nullptr);
    }
    return made;
  }

  // Makes an element T{} again. An assignment would keep the memory of its strings.
  static void clear(T& element) {
    std::destroy_at(&element);
    std::construct_at(&element);
  }

  // Frees one chunk. Returns true once none is left.
  bool dismantle() {
    if (!chunks_.empty()) chunks_.pop_back();
    return chunks_.empty();
  }

 private:
  struct Chunk : Pooled {
    ~Chunk() { unpoison(elements); }

    std::array<T, kChunkSize> elements;
  };

  [[gnu::noinline]] void add_chunk(std::size_t chunk) {
    if (chunk >= chunks_.size()) chunks_.resize(chunk + 1);
    chunks_[chunk] = std::make_unique<Chunk>();
  }

  std::vector<std::unique_ptr<Chunk>> chunks_;
};

}  // namespace tidelock::leases
