#pragma once

#include <absl/container/btree_map.h>

#include "bench/load/ledger.h"
#include "client/observer.h"

namespace tidelock::bench {

// Writes down all that the clients of one socket send, get and believe, including what the client
// library does of its own accord. Its tables are trees, which never pause to grow.
class Recorder final : public client::Observer {
 public:
  Recorder(Ledger& ledger, const Names& names) : ledger_(ledger), names_(names) {}

  void on_call(nopaxos::CallId call, const leases::Request& request, Instant now) override;
  void on_answer(nopaxos::CallId call, const leases::Result& result,
                 const nopaxos::Certificate& proof, Instant now) override;
  void on_cancel(nopaxos::CallId call) override;
  void on_belief(const client::Belief& belief, Instant now) override;

  // The load is about to renew this lease. Any other renewal is the library's own.
  void expect_renewal(Token lease, Instant now);
  void forget(Token lease) { claims_.erase(lease); }
  void interrupt();  // The clients are killed or paused.

 private:
  struct Pending {
    std::span<Operation> records;
    leases::RequestNumber number;
    Offer* offer = nullptr;  // If it is a renewal of the library's own.
  };
  // A lease, or a place in line.
  struct Claim {
    Operation* origin = nullptr;
    Instant renewal_began;
    std::uint32_t renewals_expected = 0;
  };

  Pending record(const leases::Write& write, Instant now);
  Pending record_use(Token token, Operation operation);
  void postpone(const Pending& pending);
  void conclude(std::span<Operation> records, const leases::Result& result);
  void grant(Operation& operation, Token token, leases::Millis ttl);

  Ledger& ledger_;
  const Names& names_;
  absl::btree_map<nopaxos::CallId, Pending> pending_;
  absl::btree_map<Token, Claim> claims_;
  // Writes that were told to come back later, or are about to be resolved. A copy that is still on
  // its way may yet be executed, so the next call with that number carries on with the same
  // records.
  absl::btree_map<std::pair<std::uint32_t, leases::RequestNumber>, Pending> postponed_;
};

}  // namespace tidelock::bench
