#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <vector>

namespace tidelock::leases {

// An endless array whose elements never move. It is allocated in small chunks as they are first
// touched, so growing never takes long.
template <class T>
class ChunkedArray {
 public:
  T& operator[](std::size_t i) {
    if (i / kChunkSize >= chunks_.size()) chunks_.resize(i / kChunkSize + 1);
    auto& chunk = chunks_[i / kChunkSize];
    if (!chunk) chunk = std::make_unique<Chunk>();
    return (*chunk)[i % kChunkSize];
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
  static constexpr std::size_t kChunkSize = 128;
  using Chunk = std::array<T, kChunkSize>;

  std::vector<std::unique_ptr<Chunk>> chunks_;
};

}  // namespace tidelock::leases
