#include "storage/posix/wal_lane.h"

namespace tidelock::storage {

Ticket WalLane::submit(DiskWrite write, bool needs_thread) {
  queue_.push_back({std::move(write), needs_thread});
  if (queue_.size() == 1) start_first();
  return finished_ + queue_.size();
}

Ticket WalLane::finished() {
  while (!queue_.empty() && first_is_done()) {
    queue_.pop_front();
    ++finished_;
    if (!queue_.empty()) start_first();
  }
  return finished_;
}

void WalLane::start_first() {
  auto& [write, needs_thread] = queue_.front();
  in_thread_.reset();
  if (needs_thread || !ring_.start(write)) in_thread_ = thread_.submit(std::move(write));
}

bool WalLane::first_is_done() {
  if (in_thread_) return thread_.finished() >= *in_thread_;
  const RingWriter::Progress progress = ring_.progress();
  if (progress == RingWriter::Progress::kGivenUp) {
    in_thread_ = thread_.submit(std::move(queue_.front().write));
  }
  return progress == RingWriter::Progress::kDone;
}

}  // namespace tidelock::storage
