#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <map>
#include <vector>

#include "leases/containers/hash_index.h"
#include "leases/containers/table.h"
#include "leases/tables/claim_tables.h"
#include "leases/tables/principal_table.h"
#include "leases/tables/usage.h"

namespace tidelock::leases {

// The state of a call that has an idempotency key. The key's salt is that of the call's secrets.
struct Receipt {
  struct Wait {
    LeaseTime ends;  // When the call's first wait ends.
    bool preempts = false;
  };

  PrincipalId owner = 0;
  IdempotencyKey key;
  LeaseTime kept_until;
  Bytes result;  // Of its latest step, encoded.
  Wait wait;     // Zero unless the call has joined a wait queue, at cluster version 3 or later.
};

// How a Receipt is saved if its `wait` is zero.
struct PlainReceipt {
  PrincipalId owner = 0;
  IdempotencyKey key;
  LeaseTime kept_until;
  ByteView result;
};

// Covers the dates of all the receipts of one principal that have been dropped. It has several
// ranges, and not just the highest date, or one key from a clock that was a year ahead would make
// all keys too old for a year.
struct ForgottenDates {
  struct Range {
    nopaxos::Date first;
    nopaxos::Date last;
  };

  PrincipalId owner = 0;
  std::vector<Range> ranges;  // Disjoint, and in order.

  [[nodiscard]] bool covers(nopaxos::Date date) const;
  void cover(nopaxos::Date date);
};

void save(Bytes& out, Position position, const Receipt& receipt);
void save(Bytes& out, Position position, const ForgottenDates& forgotten);

// Makes a write with an idempotency key happen at most once, whichever client sends it. A key runs
// only if it has no receipt and its date shows that it never had one. So no clock needs to be right
// for safety.
class ReceiptTable {
 public:
  using Execute = absl::FunctionRef<Result(const LeaseOperation&)>;

  ReceiptTable(const ClaimTables& claims, const PrincipalTable& principals, const Now& now,
               const Limits& limits, const nopaxos::ClusterVersion& version)
      : claims_(claims), principals_(principals), now_(now), limits_(limits), version_(version) {}

  // `relay` has a key. `lost_at` is when this history began without its predecessor's receipts.
  Result run_once(PrincipalId owner, const Quota& quota, const Relay& relay, nopaxos::Date lost_at,
                  Execute execute);

  // Drops the expired receipts among the next few. `date` is the log's.
  void collect_garbage(std::size_t steps, WallTime date);

  [[nodiscard]] std::size_t size() const { return rows_.size(); }

  // For snapshots. Each restore() fails if no machine could have saved the row.
  [[nodiscard]] Table<Receipt>& rows() { return rows_; }
  [[nodiscard]] Table<ForgottenDates>& forgotten() { return forgotten_; }
  [[nodiscard]] bool restore(Position position, Receipt receipt);
  [[nodiscard]] bool restore(Position position, const PlainReceipt& plain);
  [[nodiscard]] bool restore(Position position, ForgottenDates forgotten);

  bool dismantle() { return rows_.dismantle() && by_id_.dismantle(); }

 private:
  struct Id {
    std::uint64_t owner = 0;
    IdempotencyKey::Id key;

    friend bool operator==(const Id&, const Id&) = default;
    friend std::uint64_t hash_of(const Id& id) {
      return leases::hash_of(ByteView(reinterpret_cast<const char*>(&id), sizeof id));
    }
  };
  static Id id_of(const Receipt& receipt) { return {receipt.owner, receipt.key.id}; }

  Result go_on(const Receipt& receipt, const Relay& relay, Execute execute);
  Result begin(const Receipt& receipt, const Relay& relay, Execute execute);
  Result join_again(const Receipt& receipt, const Relay& relay, Execute execute);
  Recorded record(const Receipt& receipt, const Result& result);
  [[nodiscard]] bool may_join_again(const Receipt& receipt, Token waiter) const;
  [[nodiscard]] bool is_kept_for_its_date(const Receipt& receipt, WallTime date) const;
  void index(const Receipt& receipt);
  void forget(const Receipt& receipt);

  const ClaimTables& claims_;
  const PrincipalTable& principals_;
  const Now& now_;
  const Limits& limits_;
  const nopaxos::ClusterVersion& version_;
  Table<Receipt> rows_;
  HashIndex<Id, const Receipt, &id_of> by_id_;
  Usage by_owner_;
  Table<ForgottenDates> forgotten_;
  std::map<PrincipalId, const ForgottenDates*> forgotten_by_owner_;
};

}  // namespace tidelock::leases
