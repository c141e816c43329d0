#include "net/network_queue.h"

#include <algorithm>

#include "net/faults.h"

namespace tidelock::net {

std::uint32_t NetworkQueue::add_lane() {
  const std::scoped_lock lock(mutex_);
  verdicts_.emplace_back();
  return verdicts_.size() - 1;
}

void NetworkQueue::set_longest_sending_wait(Duration wait) {
  constexpr auto kSending = static_cast<std::size_t>(Direction::kSent);
  const std::scoped_lock lock(mutex_);
  longest_wait_[kSending] = wait > 0s ? wait : kLongestWait[kSending];
}

Instant NetworkQueue::exchange(std::uint32_t lane, Direction direction,
                               std::span<const Entry> entries, double per_second, Instant now,
                               std::vector<Verdict>& verdicts) {
  const std::scoped_lock lock(mutex_);
  std::deque<Entry>& queue = waiting_[static_cast<std::size_t>(direction)];
  queue.insert(queue.end(), entries.begin(), entries.end());
  serve_until(now, per_second);
  verdicts.clear();
  verdicts.swap(verdicts_[lane]);
  return busy_until_;
}

// Works out what happened since the last call, so the result does not depend on when threads wake.
void NetworkQueue::serve_until(Instant now, double per_second) {
  const auto can_start = [&](std::size_t direction) {
    const std::deque<Entry>& queue = waiting_[direction];
    return queue.empty() ? kNever : std::max(queue.front().entered, busy_until_);
  };
  while (true) {
    std::size_t direction = next_direction_;
    if (can_start(1 - direction) < can_start(direction)) direction = 1 - direction;
    const Instant start = can_start(direction);
    if (start > now) return;

    const Entry entry = waiting_[direction].front();
    waiting_[direction].pop_front();
    const bool in_time = start - entry.entered <= longest_wait_[direction];
    verdicts_[entry.lane].push_back(in_time ? Verdict::kPassed : Verdict::kDropped);
    if (!in_time) continue;
    const std::chrono::duration<double> service(per_second > 0 ? entry.cost / per_second : 0);
    busy_until_ = start + std::chrono::ceil<Duration>(service);
    next_direction_ = 1 - direction;
  }
}

QueueLane::QueueLane(const FaultBoard* board, Direction direction)
    : board_(board), direction_(direction), number_(board ? board->queue().add_lane() : 0) {}

void QueueLane::pass(const Datagram& datagram, Instant now, Deliver deliver) {
  delays() ? hold(datagram, now) : deliver(datagram);
}

bool QueueLane::delays() const {
  return board_ && (!held_.empty() || board_->datagrams_per_second() != 0);
}

void QueueLane::hold(const Datagram& datagram, Instant now) {
  held_.push_back({datagram.peer, Bytes(datagram.bytes)});
  const bool cheap = datagram.bytes.size() <= NetworkQueue::kLongestCheapDatagram;
  new_entries_.push_back({number_, cheap ? 1U : 2U, now});
}

void QueueLane::release(Instant now, Deliver deliver) {
  if (held_.empty()) return;
  board_->queue().set_longest_sending_wait(board_->server_queue());
  const Instant busy_until = board_->queue().exchange(
      number_, direction_, new_entries_, board_->datagrams_per_second(), now, verdicts_);
  new_entries_.clear();
  for (const NetworkQueue::Verdict verdict : verdicts_) {
    if (verdict == NetworkQueue::Verdict::kPassed) deliver(held_.front().view());
    held_.pop_front();
  }
  next_release_ = held_.empty() ? kNever : std::max(busy_until, now + kLeastWait);
}

}  // namespace tidelock::net
