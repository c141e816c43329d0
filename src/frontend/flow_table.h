#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "frontend/flow.h"
#include "frontend/keyed_hash.h"
#include "frontend/stats.h"

namespace tidelock::frontend {

// The flows that have called within the last second or two. A scan visits each flow once a second,
// a few at a time, to rank the busiest hosts and to free the idle flows.
class FlowTable {
 public:
  FlowTable(std::size_t most, const Entropy& entropy)
      : most_(most), index_(0, Hash{KeyedHash(entropy)}) {}

  [[nodiscard]] Flow& of(Account& account, const Host& host, nopaxos::ConnectionId connection);
  [[nodiscard]] bool scan(Instant now);  // True if it has just completed a scan.

  [[nodiscard]] const std::vector<Usage>& busiest() const { return busiest_; }

 private:
  struct Key {
    leases::PrincipalId principal = 0;
    Host host{};
    nopaxos::ConnectionId connection;

    friend bool operator==(const Key&, const Key&) = default;
  };
  struct Hash : KeyedHash {
    std::size_t operator()(const Key& key) const;
  };

  [[nodiscard]] Flow& find_or_add(Account& account, const Key& key);
  void visit(Flow& flow);

  std::size_t most_;
  std::deque<Flow> flows_;
  std::vector<Flow*> free_;
  absl::flat_hash_map<Key, Flow*, Hash> index_;

  std::optional<Instant> scan_began_at_;
  std::size_t scanned_ = 0;
  std::vector<Usage> ranking_;  // Of this scan so far.
  std::vector<Usage> busiest_;  // Of the last complete scan.
};

[[nodiscard]] inline bool is_operator(const Account& account) {
  return account.id == leases::principal_of(leases::kOperator);
}

}  // namespace tidelock::frontend
