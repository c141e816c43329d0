#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <absl/hash/hash.h>

#include <cstddef>
#include <cstdint>
#include <variant>

#include "leases/containers/hash_index.h"
#include "leases/containers/table.h"
#include "leases/tables/claim_tables.h"
#include "leases/tables/client_table.h"
#include "leases/tables/usage.h"

namespace tidelock::leases {

// The tokens that one client names by their seats. No lease depends on it: each has its own
// deadline, so forgetting a group shortens nothing.
struct SeatGroup {
  ClientId client;
  std::uint32_t index = 0;
  PrincipalId owner = 0;
  Beat beat;               // Of the last KeepAlive that took effect,
  KeptAlive answer;        // and its result.
  Beat forgotten;          // In a client's first group: the highest beat of its forgotten ones.
  LeaseTime needed_until;  // All that it kept alive may have ended by then.
  // Zero in an empty one. A token may have ended since it joined.
  absl::InlinedVector<Token, 4, PoolAllocator<Token>> seats;

  // From a KeepAlive's admission until all its lanes have reported, the row is half written.
  static constexpr Millis kUnfinished{-1};
  [[nodiscard]] bool is_unfinished() const { return answer.pause == kUnfinished; }
};

static_assert(sizeof(SeatGroup) <= 184, "with its label in the table, it fits three cache lines");

void save(Bytes& out, Position position, const SeatGroup& group);
inline void prefetch_to_save(const SeatGroup& group) { prefetch_line(group.seats.data()); }

// Stores the groups, and lets each KeepAlive take effect at most once and in order.
class GroupTable {
 public:
  struct Key {
    ClientId client;
    std::uint32_t index = 0;

    friend bool operator==(Key, Key) = default;
    friend std::uint64_t hash_of(Key key) { return absl::HashOf(key.client.value, key.index); }
  };

  GroupTable(const ClientTable& clients, const ClaimTables& claims, const LeaseTime& now,
             const Limits& limits)
      : clients_(clients), claims_(claims), now_(now), limits_(limits) {}

  using Settle = absl::FunctionRef<void()>;  // Finishes all that the lanes were given.

  // The group on which `request` is to take effect now, or else the answer to that request.
  [[nodiscard]] std::variant<SeatGroup*, Result> admit(PrincipalId owner, const Quota& quota,
                                                       const KeepAlive& request,
                                                       const SeatGroup* guess, Settle settle);

  // Among the next `steps` rows, forgets the groups of clients that are gone, and the groups that
  // are no longer needed. But a client's first group lasts as long as the client.
  void collect_garbage(std::size_t steps, Settle settle);

  [[nodiscard]] const auto& by_key() const { return by_key_; }  // For prefetching.
  [[nodiscard]] std::size_t size() const { return rows_.size(); }
  [[nodiscard]] Table<SeatGroup>& rows() { return rows_; }  // For snapshots.

  [[nodiscard]] static std::size_t most_rows(const Limits& limits, const PastLimits& past);
  // As in ClientTable.
  [[nodiscard]] bool restore(Position position, SeatGroup group);
  [[nodiscard]] bool finish_restore() { return rows_.finish_restore() && rows_.index_all(by_key_); }

  bool dismantle() { return by_key_.dismantle() && rows_.dismantle(); }

 private:
  static Key key_of(const SeatGroup& group) { return {group.client, group.index}; }

  [[nodiscard]] std::variant<SeatGroup*, Result> open(PrincipalId owner, const Quota& quota,
                                                      const KeepAlive& request);
  const SeatGroup& index(const SeatGroup& group);
  void remove(const SeatGroup& group);

  const ClientTable& clients_;
  const ClaimTables& claims_;
  const LeaseTime& now_;
  const Limits& limits_;
  Table<SeatGroup> rows_;
  HashIndex<Key, const SeatGroup, &key_of> by_key_;
  std::size_t fetched_for_gc_ = 0;  // Rows whose clients are on their way to the cache.
  Usage extra_;                     // The groups beyond each client's kOwnGroups.
};

}  // namespace tidelock::leases
