#include "nopaxos/normal/snapshot_feed.h"

#include <algorithm>
#include <utility>

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kPiecesAhead = 4;
// A piece waits behind the slots, so it must grow with their queue, or a busy machine would starve
// the snapshot.
constexpr std::size_t kSlotsPerStep = 8;
// Each piece costs a turn of the loop, which would limit a large snapshot that a laggard waits for.
constexpr double kStepsForALargeState = 4;

}  // namespace

void SnapshotFeed::begin(double scale) {
  abandon();
  least_parts_ = static_cast<std::size_t>(std::min(scale, kStepsForALargeState));
  state_ = State::kDrafting;
  jobs_.submit([](Job& job) { job.kind = Job::Kind::kBeginSnapshot; });
}

void SnapshotFeed::abandon() {
  if (state_ == State::kDrafting) state_ = State::kAbandoning;
  ++epoch_;
  asked_ = 0;
  pieces_.clear();
}

std::optional<SnapshotFeed::Piece> SnapshotFeed::take() {
  if (pieces_.empty()) return std::nullopt;
  Piece piece = std::move(pieces_.front());
  pieces_.pop_front();
  return piece;
}

bool SnapshotFeed::advance(std::size_t slots_waiting) {
  if (state_ == State::kAbandoning && jobs_.room() > 0) {
    state_ = State::kIdle;
    jobs_.submit([](Job& job) { job.kind = Job::Kind::kAbandonSnapshot; });
  }
  if (!wants_piece()) return false;
  ++asked_;
  jobs_.submit([&](Job& job) {
    job.kind = Job::Kind::kContinueSnapshot;
    job.epoch = epoch_;
    job.pieces.resize(least_parts_ + slots_waiting / kSlotsPerStep);
  });
  return wants_piece();
}

void SnapshotFeed::collect(Job& job) {
  std::vector<Bytes> parts = std::exchange(job.pieces, {});
  if (job.epoch != epoch_ || state_ != State::kDrafting) return;
  --asked_;
  pieces_.push_back({std::move(parts), job.last});
  if (job.last) state_ = State::kIdle;
}

bool SnapshotFeed::wants_piece() const {
  return state_ == State::kDrafting && asked_ + pieces_.size() < kPiecesAhead && jobs_.room() > 0;
}

}  // namespace tidelock::nopaxos
