#pragma once

#include <cstddef>
#include <vector>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "protocol/batch.h"

namespace tidelock::nopaxos {

// What one slot gave, encoded, and cut into parts that each fit a Results message.
class PackedOutputs {
 public:
  void add(const Output& output);
  void clear() {
    size_ = 0;
    cuts_.clear();
  }

  // A slot that gave nothing has one empty part.
  [[nodiscard]] std::size_t parts() const { return cuts_.size() + 1; }
  [[nodiscard]] ByteView part(std::size_t index) const {
    const std::size_t begin = index == 0 ? 0 : cuts_[index - 1];
    const std::size_t end = index < cuts_.size() ? cuts_[index] : size_;
    return ByteView(bytes_).substr(begin, end - begin);
  }
  [[nodiscard]] std::size_t capacity() const { return bytes_.capacity(); }
  void prefetch() const { prefetch_bytes(bytes_.data(), size_); }

 private:
  Bytes bytes_;  // Room, of which `size_` is used.
  std::size_t size_ = 0;
  std::vector<std::size_t> cuts_;  // Where each part but the first begins.
};

}  // namespace tidelock::nopaxos
