#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "leases/containers/hash_index.h"
#include "leases/containers/sorted_bag.h"
#include "leases/tables/claim.h"
#include "leases/tables/wait_queue.h"

namespace tidelock::leases {

// Indexes on the holders of a name that has several, so that no request has to read them all.
struct Sharers {
  std::vector<const Claim*> by_token;
  absl::btree_map<std::pair<LeaseTime, Token>, const Claim*> by_deadline;
  SortedBag<std::uint16_t> limits;
  SortedBag<ClientId> clients;

  void insert(const Claim& holder);
  void erase(const Claim& holder);
};

// A name's leases and tickets, in token order. One that has expired counts until it is removed.
class Holders {
 public:
  void add(const Claim& holder);
  void remove(const Claim& holder);

  [[nodiscard]] bool empty() const { return first_ == nullptr; }
  [[nodiscard]] std::size_t size() const { return all().size(); }
  [[nodiscard]] const Claim* front() const { return first_; }
  [[nodiscard]] const Claim* const* begin() const { return all().data(); }
  [[nodiscard]] const Claim* const* end() const { return begin() + size(); }
  // Whether one more holder, whose limit is `limit`, could join these and so many `others`.
  [[nodiscard]] bool leave_room(std::uint16_t limit, std::size_t others = 0) const;
  [[nodiscard]] Sharers* sharers() const { return sharers_.get(); }  // Null with fewer than two.

 private:
  [[nodiscard]] std::span<const Claim* const> all() const {
    if (sharers_) return sharers_->by_token;
    return {&first_, empty() ? 0U : 1U};
  }

  const Claim* first_ = nullptr;
  std::unique_ptr<Sharers> sharers_;
};

struct NameBucket;

// A name that has claims.
struct alignas(kCacheLine) Name {
  Holders holders;
  std::unique_ptr<WaitQueue> wait_queue;  // Null if nobody waits, and there is no cordon.
  NameBucket* bucket = nullptr;
  ShortHash hash = 0;      // Of its text.
  std::uint8_t place = 0;  // In its bucket.
  InlineBytes<27> text;

  // Whether the holders and the called waiters leave room for one more, whose limit is `limit`.
  // A cordon leaves none.
  [[nodiscard]] bool admits(std::uint16_t limit) const;
  [[nodiscard]] bool is_held_by(ClientId client) const;
  [[nodiscard]] std::size_t live_holders(const Now& now) const;
  [[nodiscard]] const Claim* first_to_expire() const;  // Null if there is no holder.
  [[nodiscard]] const Claim* cordon() const { return wait_queue ? wait_queue->cordon() : nullptr; }
  [[nodiscard]] const Claim* first_waiter(LeaseTime now) const {
    return wait_queue ? wait_queue->first_active(now) : nullptr;
  }
};
static_assert(sizeof(Name) == kCacheLine);

}  // namespace tidelock::leases
