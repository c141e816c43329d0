#include "leases/tables/wait_queue.h"

#include <algorithm>

namespace tidelock::leases {

void WaitQueue::insert(const Claim& waiter) {
  const bool called = waiter.stage == Stage::kCalled;
  (called ? called_ : waiting_)
      .emplace(Key{waiter.active_until, rank(waiter), waiter.token}, &waiter);
  if (waiter.active_until >= kMembersDeadline && !called)
    waiting_members_.emplace(waiter.token, &waiter);
  if (waiter.reserved()) ++reserved_;
  if (called) limits_.insert(waiter.limit);
}

void WaitQueue::erase(const Claim& waiter) {
  const bool called = waiter.stage == Stage::kCalled;
  (called ? called_ : waiting_).erase({waiter.active_until, rank(waiter), waiter.token});
  if (waiter.active_until >= kMembersDeadline) waiting_members_.erase(waiter.token);
  if (waiter.reserved()) --reserved_;
  if (called) limits_.erase(waiter.limit);
}

const Claim* WaitQueue::first_active(LeaseTime now) const {
  auto first = run_after(now);
  for (auto run = first; run != waiting_.end(); run = run_after(run->first.active_until)) {
    if (run->first.rank < first->first.rank) first = run;
  }
  return first == waiting_.end() ? nullptr : first->second;
}

bool WaitQueue::overrules(const Claim& called, LeaseTime now) const {
  if (cordon_ != nullptr) return true;
  if (called.in_gang()) {
    const auto rival = waiting_.lower_bound({kMembersDeadline, Token{}});
    if (rival != waiting_.end() && rival->first.rank < rank(called)) return true;
  }
  if (reserved_ == 0 || called.reserved()) return false;
  const Claim* first = first_active(now);
  return first != nullptr && first->reserved();
}

const Claim* WaitQueue::missed_offer(LeaseTime now) const {
  return !called_.empty() && called_.begin()->first.active_until <= now ? called_.begin()->second
                                                                        : nullptr;
}

const Claim* WaitQueue::longest_silent() const {
  const Waiters& waiters = waiting_.empty() ? called_ : waiting_;
  return waiters.empty() ? nullptr : waiters.begin()->second;
}

std::uint16_t WaitQueue::ahead_of(Token waiter, LeaseTime now, bool reserved) const {
  std::uint16_t count = 0;
  for (auto run = run_after(now); run != waiting_.end(); run = run_after(run->first.active_until)) {
    const auto end = waiting_.lower_bound({run->first.active_until, rank(waiter, reserved)});
    for (auto next = run; next != end; ++next) {
      if (++count == kMaxCountedAhead) return count;
    }
  }
  return count;
}

std::vector<const Claim*> WaitQueue::oldest_after(Token after, std::size_t most,
                                                  LeaseTime now) const {
  if (after >= rank({}, false)) return {};
  std::vector<std::pair<Token, const Claim*>> found;
  const auto add = [&](const auto& entry) {
    if (entry.second->token > after) found.emplace_back(entry.second->token, entry.second);
  };
  std::ranges::for_each(called_, add);
  auto member = waiting_members_.upper_bound(after);
  for (std::size_t left = most; left > 0 && member != waiting_members_.end(); --left)
    add(*member++);
  for (auto run = run_after(now - kSkippedWaiterLasts);
       run != waiting_.end() && run->first.active_until < kMembersDeadline;) {
    const LeaseTime time = run->first.active_until;
    const auto ordinary = waiting_.lower_bound({time, rank({}, false)});
    run = run_after(time);
    for (const bool reserved : {true, false}) {
      auto next = waiting_.upper_bound({time, rank(after, reserved), after});
      const auto end = reserved ? ordinary : run;
      for (std::size_t left = most; left > 0 && next != end; --left, ++next) {
        found.emplace_back(next->first.waiter, next->second);
      }
    }
  }
  std::vector<const Claim*> oldest(std::min(most, found.size()));
  std::ranges::partial_sort(found, found.begin() + std::ssize(oldest));
  for (std::size_t i = 0; i < oldest.size(); ++i) oldest[i] = found[i].second;
  return oldest;
}

}  // namespace tidelock::leases
