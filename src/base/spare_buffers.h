#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace tidelock {

// Used strings or vectors, kept for their capacity. A batch is too large for malloc's fast paths,
// and its search of a large heap's free lists takes microseconds. See
// journal/cpu-outside-execution.md.
template <class Buffer>
class SpareBuffers {
 public:
  static constexpr std::size_t kMost = 256;

  // A buffer that holds a copy of `items`.
  [[nodiscard]] Buffer copy_of(const auto& items) {
    Buffer buffer;
    if (!spares_.empty()) {
      buffer = std::move(spares_.back());
      spares_.pop_back();
    }
    buffer.assign(items.data(), items.data() + items.size());
    return buffer;
  }

  // The buffer keeps its contents until the next call of either function.
  const Buffer& take_back(Buffer buffer) {
    if (spares_.size() == kMost) spares_.pop_back();
    return spares_.emplace_back(std::move(buffer));
  }

 private:
  std::vector<Buffer> spares_;
};

}  // namespace tidelock
