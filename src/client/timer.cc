#include "client/timer.h"

#include <algorithm>

#include "base/prefetch.h"
#include "client/heap.h"

namespace tidelock::client {

void Schedule::run(Instant now) {
  while (next() <= now && !heap_.empty()) {
    const Entry entry = pop();
    if (is_stale(entry)) continue;
    Timer& timer = *cells_[entry.cell].timer;
    timer.set(kNever);
    const Timer::Action action = timer.action_;  // A copy, which outlives the timer.
    action(now);
  }
}

// In a large heap, add() drops the stale entries in bulk, which costs far less than popping each.
Instant Schedule::next() {
  while (taken_ <= kMostForExactTimes && !heap_.empty() && is_stale(heap_.front())) pop();
  return heap_.empty() ? kNever : heap_.front().when;
}

Schedule::Entry Schedule::pop() {
  const Entry earliest = heap_.front();
  // One of these two comes next.
  for (std::size_t i = 1; i <= 2 && i < heap_.size(); ++i) prefetch_line(&cells_[heap_[i].cell]);
  prefetch_line(cells_[earliest.cell].timer);
  pop_earliest(heap_);
  return earliest;
}

std::uint32_t Schedule::add(Timer& timer, Instant when) {
  constexpr std::size_t kSpareEntries = 16;
  if (heap_.size() > 4 * std::size_t{taken_} + kSpareEntries) {
    const auto stale = [this](const Entry& entry) { return is_stale(entry); };
    heap_.erase(std::remove_if(heap_.begin(), heap_.end(), stale), heap_.end());
    std::make_heap(heap_.begin(), heap_.end(), std::greater());
  }
  if (first_free_ == kNoCell) {
    first_free_ = cells_.size();
    cells_.push_back({.ticket = kNoCell});
  }
  const std::uint32_t cell = std::exchange(first_free_, cells_[first_free_].ticket);
  cells_[cell] = {&timer, ++last_ticket_};
  ++taken_;
  if (first_free_ != kNoCell) prefetch_line(&cells_[first_free_]);
  heap_.push_back({when, last_ticket_, cell});
  std::push_heap(heap_.begin(), heap_.end(), std::greater());
  prefetch_line(&heap_[heap_.size() / 2], kCacheLine);  // The parents of the next few.
  return cell;
}

void Schedule::remove(std::uint32_t cell) {
  cells_[cell] = {.ticket = std::exchange(first_free_, cell)};
  --taken_;
}

bool Schedule::is_stale(const Entry& entry) const {
  const Cell& cell = cells_[entry.cell];
  return cell.timer == nullptr || cell.ticket != entry.ticket;
}

}  // namespace tidelock::client
