#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "leases/containers/sorted_bag.h"
#include "leases/tables/claim.h"

namespace tidelock::leases {

// One name's wait queue. Waiters are served in token order, but only those that are active.
// Reserved waiters come first, and a gang's waiter ranks by its gang's first request. The name's
// cordon is here too, so other names pay nothing for it.
//
// Waiters are sorted by `active_until` first. That is a whole second, so the active waiters form at
// most three runs at the end, each in token order, and any number of dead waiters are skipped with
// no work at all. See journal/dead-waiters.md.
class WaitQueue {
 public:
  // The `active_until` of a waiter that was heard from at `now`.
  static LeaseTime active_until(LeaseTime now) {
    return std::chrono::ceil<std::chrono::seconds>(now + kWaiterSilence);
  }
  // A reservation outlasts a silence as its lease would, up to a bound on the number of runs.
  static LeaseTime active_until(const ClaimState& waiter, LeaseTime now) {
    if (waiter.in_gang()) return kMembersDeadline;
    if (!waiter.reserved()) return active_until(now);
    return std::chrono::ceil<std::chrono::seconds>(
        now + std::clamp(waiter.ttl, kWaiterSilence, kLongestReservedSilence));
  }

  // A waiter that has been told to pause long is active for a nanosecond less. Its offer is then
  // long enough for its next keep-alive. Such waiters form runs of their own.
  static LeaseTime mark_slow(LeaseTime active_until) { return active_until - 1ns; }
  static bool is_slow(const ClaimState& waiter) {
    return (waiter.active_until + 1ns).time_since_epoch() % 1s == 0ns;
  }

  // A gang's waiter has no handle, so its secret holds its rank. Zero means that of its own token.
  static Secret secret_for(Token rank) { return {rank.value}; }

  // Neither its stage nor its `active_until` may change while a waiter is here.
  void insert(const Claim& waiter);
  void erase(const Claim& waiter);

  void set_cordon(const Claim* cordon) { cordon_ = cordon; }
  [[nodiscard]] const Claim* cordon() const { return cordon_; }
  [[nodiscard]] bool unused() const { return size() == 0 && cordon_ == nullptr; }
  // Whether a cordon or a reservation has come since this waiter was called, and takes its offer.
  // So does an earlier gang from a later one, or they could each keep a name that the other needs.
  [[nodiscard]] bool overrules(const Claim& called, LeaseTime now) const;

  [[nodiscard]] static bool precedes(const Claim& one, const Claim& other) {
    return rank(one) < rank(other);
  }

  [[nodiscard]] std::size_t size() const { return waiting_.size() + called_.size(); }
  [[nodiscard]] bool has_reserved_waiter() const { return reserved_ > 0; }
  [[nodiscard]] std::size_t called() const { return called_.size(); }
  [[nodiscard]] std::uint16_t lowest_called_limit() const { return limits_.lowest_or(kShared); }

  // Each of these gives null if there is no such waiter.
  [[nodiscard]] const Claim* first_active(LeaseTime now) const;  // Of those yet to be called.
  [[nodiscard]] const Claim* missed_offer(LeaseTime now) const;
  [[nodiscard]] const Claim* last_called() const {  // Whose offer ends last.
    return called_.empty() ? nullptr : called_.rbegin()->second;
  }
  [[nodiscard]] const Claim* called_member() const {  // Of a gang. Its offer has no end.
    const bool has = !called_.empty() && called_.rbegin()->first.active_until == kMembersDeadline;
    return has ? called_.rbegin()->second : nullptr;
  }
  [[nodiscard]] const Claim* longest_silent() const;  // The called ones come last.

  // How many active waiters are yet to be called before `waiter`, up to kMaxCountedAhead.
  [[nodiscard]] std::uint16_t ahead_of(Token waiter, LeaseTime now, bool reserved = false) const;

  // The `most` waiters with the lowest tokens above `after`, in that order. It leaves out those
  // that have been skipped for too long.
  [[nodiscard]] std::vector<const Claim*> oldest_after(Token after, std::size_t most,
                                                       LeaseTime now) const;

  void prefetch() const { prefetch_line(waiting_.empty() ? nullptr : &*waiting_.begin()); }

 private:
  struct Key {
    LeaseTime active_until;
    Token rank;
    Token waiter;  // It keeps keys apart even if a damaged snapshot gives two waiters one rank.

    friend auto operator<=>(const Key&, const Key&) = default;
  };
  using Waiters = absl::btree_map<Key, const Claim*>;

  static Token rank(Token waiter, bool reserved) {
    return {reserved ? waiter.value : waiter.value | std::uint64_t{1} << 63};
  }
  static Token rank(const Claim& waiter) {
    const bool is_ranked = waiter.in_gang() && waiter.secret != Secret{};
    return rank(is_ranked ? Token{waiter.secret.value} : waiter.token, waiter.reserved());
  }
  [[nodiscard]] Waiters::const_iterator run_after(LeaseTime time) const {
    return waiting_.lower_bound({time + 1ns, Token{}});
  }

  Waiters waiting_;
  Waiters called_;
  absl::btree_map<Token, const Claim*> waiting_members_;  // Of gangs, by their own tokens.
  SortedBag<std::uint16_t> limits_;                       // Of the called.
  const Claim* cordon_ = nullptr;
  std::uint32_t reserved_ = 0;  // How many of them are reserved.
};

}  // namespace tidelock::leases
