#include "storage/segment_pool.h"

#include <algorithm>
#include <utility>

#include "storage/inventory.h"

namespace tidelock::storage {
namespace {

constexpr std::size_t kPreparedPerTaken = 8;

}  // namespace

SegmentPool::SegmentPool(Disk& disk, const Layout& layout, std::vector<std::string> files)
    : disk_(disk), layout_(layout), files_(std::move(files)) {}

void SegmentPool::offer(const std::string& file) {
  Filling filling = as_found(file);
  if (filling.size < layout_.segment_bytes) {
    unfilled_.push_back(std::move(filling));
  } else {
    give_back(file);
  }
}

void SegmentPool::give_back(std::string file) {
  if (std::ranges::count(protected_, file) > 0) {
    held_back_.push_back(std::move(file));
  } else {
    spare_.push_back(std::move(file));
  }
}

void SegmentPool::release() {
  protected_.clear();
  for (std::string& file : std::exchange(held_back_, {})) give_back(std::move(file));
}

std::string SegmentPool::take() {
  ++taken_;
  if (spare_.empty()) return new_name();
  std::string file = std::move(spare_.front());
  spare_.pop_front();
  return file;
}

void SegmentPool::fill_now(const std::string& file) {
  Filling filling = as_found(file);
  if (filling.size < layout_.segment_bytes) {
    disk_.write_now(next_zeros(filling, layout_.segment_bytes));
  }
}

void SegmentPool::poll(double scale) {
  const Ticket finished = disk_.finished(Lane::kPreparation);
  if (!unfilled_.empty() && unfilled_.front().size >= layout_.segment_bytes) {
    if (finished < submitted_) return;
    give_back(std::move(unfilled_.front().file));
    unfilled_.pop_front();
  }
  if (unfilled_.empty()) {
    if (!wants_more(scale)) return;
    unfilled_.push_back({new_name()});
  }
  Filling& filling = unfilled_.front();
  while (filling.size < layout_.segment_bytes &&
         lead(submitted_, finished) < layout_.max_queued_pieces) {
    const std::size_t bytes = Layout::pieces_per_write(scale) * layout_.piece_bytes;
    submitted_ = disk_.submit(Lane::kPreparation, next_zeros(filling, bytes));
  }
}

// Preparing slows the syncs a little, so a busy WAL gets it over with early. A quiet one never
// takes the space. A large state's further segments are prepared only as they are needed.
bool SegmentPool::wants_more(double scale) const {
  return spare_.size() < layout_.spare_segments * Layout::pieces_per_write(scale) ||
         files_.size() < std::min(taken_ * kPreparedPerTaken, layout_.usual_segments);
}

std::string SegmentPool::new_name() { return files_.emplace_back(unused_name(kWalFile, files_)); }

DiskWrite SegmentPool::next_zeros(Filling& filling, std::size_t most) const {
  const std::uint64_t offset = filling.size;
  filling.size = std::min(offset + most, layout_.segment_bytes);
  return {filling.file, offset, Bytes(filling.size - offset, '\0'),
          filling.size == layout_.segment_bytes ? Sync::kWholeFile : Sync::kNothing};
}

SegmentPool::Filling SegmentPool::as_found(const std::string& file) const {
  return {file, whole_pages(disk_.size(file))};
}

}  // namespace tidelock::storage
