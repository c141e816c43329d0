#include "leases/streams/puller.h"

#include <algorithm>
#include <utility>

namespace tidelock::leases {
namespace {

constexpr std::uint32_t kLeastPullWindow = 2;
constexpr std::uint32_t kPiecesPerRepair = 16;
constexpr std::size_t kMostPiecesAhead = 4 * std::size_t{nopaxos::kMaxPieces};  // Of a lost one.
constexpr Duration kLeastPullTimeout = 10ms;
constexpr Duration kMostPullTimeout = 2s;

}  // namespace

void Puller::start_after(ByteView position) {
  position_ = position;
  received_.clear();
  gaps_.clear();
  if (position_ != kAfterAllNames) gaps_.push_back({.after = position_});
}

Duration Puller::timeout() const {
  return std::min((kLeastPullTimeout + 2 * round_trip_) * (1 << std::min(silences_, 8U)),
                  kMostPullTimeout);
}

Instant Puller::advance(Instant now, absl::FunctionRef<void(const Wanted&)> send) {
  if (std::ranges::any_of(gaps_, [&](const Gap& gap) { return !gap.heard && gap.due_at <= now; })) {
    ++silences_;
  }
  Instant next = kNever;
  for (Gap& gap : gaps_) {
    const bool is_rest = gap.until.empty();
    if (is_rest && received_.size() >= kMostPiecesAhead) continue;
    if (gap.due_at <= now) {
      if (gap.was_rest && gap.expects_more) {  // A full queue drops the end of a burst.
        window_ = std::clamp(gap.received * 3 / 4, kLeastPullWindow, window_);
        has_overflowed_ = true;
      }
      gap.number = ++last_pull_;
      gap.sent_at = now;
      gap.due_at = now + timeout();
      gap.was_rest = is_rest;
      gap.heard = gap.expects_more = gap.is_answered = false;
      gap.received = 0;
      send({gap.number, gap.after, gap.until,
            is_rest ? window_ : std::min(window_, kPiecesPerRepair)});
    }
    next = std::min(next, gap.due_at);
  }
  return next;
}

// The estimate rises at once and falls slowly. A pause of this process raises it only a little.
void Puller::hear(Gap& gap, Instant now) {
  if (!std::exchange(gap.heard, true)) {
    const Duration sample = std::min(now - gap.sent_at, timeout());
    round_trip_ = std::max(sample, round_trip_ + (sample - round_trip_) / 4);
  }
  silences_ = 0;
}

bool Puller::receive(const nopaxos::Pulled& pulled, Piece piece, Instant now) {
  const nopaxos::PullNumber number = pulled.id.number;
  auto gap = std::ranges::find_if(gaps_, [&](const Gap& each) {
    return each.number == number && each.after <= piece.after && piece.after <= piece.through &&
           (each.until.empty() || piece.through <= each.until);
  });
  if (gap == gaps_.end()) return false;
  hear(*gap, now);
  ++gap->received;
  const bool ends_rest = (pulled.last || pulled.leads) && gap->until.empty();
  if (ends_rest && piece.more) {
    window_ =
        std::min(has_overflowed_ ? window_ + 2 + window_ / 32 : 2 * window_, nopaxos::kMaxPieces);
  }
  for (Gap& each : gaps_) {
    if (each.number != number || each.is_answered) continue;
    each.is_answered = pulled.last;
    each.expects_more = !pulled.last && &each == &*gap;
    each.due_at = pulled.last ? now : now + kLeastPullTimeout + round_trip_;
  }
  if (piece.after == piece.through) return true;
  if (gap->after < piece.after) {
    gap = gaps_.insert(gap, Gap(*gap));
    gap->expects_more &= pulled.leads;
    gap++->until = piece.after;
  }
  if (ends_rest) *gap = {.number = number, .due_at = now, .is_answered = true};
  gap->after = piece.through;
  if (gap->after == gap->until || gap->after == kAfterAllNames) gaps_.erase(gap);
  Bytes after = piece.after;
  received_.emplace(std::move(after), std::move(piece));
  return true;
}

bool Puller::postpone(nopaxos::PullNumber number, Instant until, Instant now) {
  const auto gap = std::ranges::find(gaps_.rbegin(), gaps_.rend(), number, &Gap::number);
  if (gap == gaps_.rend()) return false;
  hear(*gap, now);
  gap->expects_more = false;
  gap->due_at = until;
  return true;
}

void Puller::rest(nopaxos::PullNumber number, Instant until) {
  if (gaps_.empty() || gaps_.back().number != number || !gaps_.back().until.empty()) return;
  gaps_.back().due_at = until;
}

std::optional<Piece> Puller::take() {
  if (received_.empty() || received_.begin()->first != position_) return std::nullopt;
  Piece piece = std::move(received_.begin()->second);
  received_.erase(received_.begin());
  position_ = piece.through;
  return piece;
}

}  // namespace tidelock::leases
