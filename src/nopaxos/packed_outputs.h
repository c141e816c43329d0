#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "protocol/batch.h"
#include "protocol/entry.h"

namespace tidelock::nopaxos {

// What one slot gave, encoded, and cut into parts that each fit a message.
class PackedOutputs {
 public:
  // A PlacedResults with this much fits a path whose MTU is 1,280.
  static constexpr std::size_t kMaxPlacedPart = kMaxOutputBody + 32;

  // Until clear(), an output that answers one of `requests` is named by its place among them. They
  // are those of the compact batch with that hash, and must last until the last add().
  void name_by_place(BatchHash batch, std::span<const Request> requests) {
    batch_ = batch;
    requests_ = requests;
    answered_ = 0;
  }
  void add(const Output& output);
  void clear() {
    size_ = 0;
    cuts_.clear();
    batch_.reset();
  }

  [[nodiscard]] std::optional<BatchHash> placed_in() const { return batch_; }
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
  [[nodiscard]] std::size_t place_of(const Output& output);

  Bytes bytes_;  // Room, of which `size_` is used.
  std::size_t size_ = 0;
  std::vector<std::size_t> cuts_;  // Where each part but the first begins.
  std::optional<BatchHash> batch_;
  std::span<const Request> requests_;
  std::size_t answered_ = 0;  // The place of the last output that had one.
};

}  // namespace tidelock::nopaxos
