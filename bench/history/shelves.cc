#include "bench/history/shelves.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "wire/codec.h"

namespace tidelock::bench {
namespace {

// Comes before each chunk.
struct Label {
  static constexpr std::uint64_t kMaxSize = 32;

  Shelf shelf;
  std::uint64_t size = 0;
};

}  // namespace

Shelves::Shelves(net::Descriptor file, std::uint64_t end) : file_(std::move(file)) {
  while (end_ < end) {
    Bytes front;
    read_onto(front, {end_, std::min(Label::kMaxSize, end - end_)});
    wire::Cursor in(front);
    Label label;
    wire::get(in, label);
    end_ += front.size() - in.rest().size();
    if (!in.ok() || label.size > end - end_) throw Error("the recording is damaged");
    chunks_[label.shelf].push_back({end_, label.size});
    end_ += label.size;
  }
}

void Shelves::append(Shelf shelf, ByteView bytes) {
  const Bytes chunk = wire::encode(Label{shelf, bytes.size()}).append(bytes);
  for (ByteView rest = chunk; !rest.empty();) {
    const ssize_t written = ::write(file_.get(), rest.data(), rest.size());
    net::require(written, "write the recording");
    rest.remove_prefix(written);
  }
  // Left alone, the kernel would write half a minute's worth at once, in the way of the replicas.
  constexpr std::uint64_t kStride = 256 << 10;
  const std::uint64_t from = end_ / kStride * kStride;
  end_ += chunk.size();
  if (end_ >= from + kStride) {
    ::sync_file_range(file_.get(), static_cast<off_t>(from), kStride, SYNC_FILE_RANGE_WRITE);
  }
  chunks_[shelf].push_back({end_ - bytes.size(), bytes.size()});
}

std::vector<Shelf> Shelves::list() const {
  std::vector<Shelf> shelves;
  shelves.reserve(chunks_.size());
  for (const auto& [shelf, chunks] : chunks_) shelves.push_back(shelf);
  return shelves;
}

Bytes Shelves::read(Shelf shelf) const {
  Bytes bytes;
  if (const auto found = chunks_.find(shelf); found != chunks_.end()) {
    for (const Extent chunk : found->second) read_onto(bytes, chunk);
  }
  return bytes;
}

void Shelves::copy_to(absl::FunctionRef<void(ByteView)> write) const {
  constexpr std::uint64_t kStep = 1 << 20;
  for (std::uint64_t offset = 0; offset < end_; offset += kStep) {
    Bytes bytes;
    read_onto(bytes, {offset, std::min(kStep, end_ - offset)});
    write(bytes);
  }
}

void Shelves::read_onto(Bytes& out, Extent extent) const {
  const std::size_t start = out.size();
  out.resize(start + extent.size);
  const ssize_t got =
      ::pread(file_.get(), &out[start], extent.size, static_cast<off_t>(extent.offset));
  net::require(got, "read the recording");
  if (std::cmp_less(got, extent.size)) throw Error("the recording is cut short");
}

}  // namespace tidelock::bench
