#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>

#include "leases/containers/sorted_bag.h"
#include "leases/tables/claim.h"
#include "leases/tables/line.h"

namespace tidelock::leases {

// Indexes on the holders of a name that has several, so that no request has to read them all.
struct Sharers {
  absl::btree_map<std::pair<LeaseTime, Token>, const Claim*> by_deadline;
  SortedBag<std::uint16_t> limits;
  SortedBag<ClientId> clients;

  void insert(const Claim& holder);
  void erase(const Claim& holder);
};

struct NameBucket;

// A name that has claims.
struct Name {
  Bytes text;
  // Its leases and tickets, in token order. One that has expired counts until it is removed.
  absl::InlinedVector<const Claim*, 1> holders;
  std::unique_ptr<Line> line;        // Null if nobody waits.
  std::unique_ptr<Sharers> sharers;  // Null with fewer than two holders.
  NameBucket* bucket = nullptr;
  std::size_t place = 0;  // In its bucket.

  void add_holder(const Claim& holder);
  void remove_holder(const Claim& holder);

  // Whether the holders and the called waiters leave room for one more, whose limit is `limit`.
  [[nodiscard]] bool admits(std::uint16_t limit) const;
  [[nodiscard]] bool is_held_by(ClientId client) const;
  [[nodiscard]] std::size_t live_holders(LeaseTime now) const;
  [[nodiscard]] const Claim* first_to_expire() const;  // Null if there is no holder.
  [[nodiscard]] const Claim* first_waiter(LeaseTime now) const {
    return line ? line->first_active(now) : nullptr;
  }
};

}  // namespace tidelock::leases
