#pragma once

#include <map>
#include <optional>
#include <vector>

#include "frontend/flow.h"
#include "frontend/stats.h"
#include "leases/operations/operations.h"
#include "nopaxos/flow_settings.h"

namespace tidelock::frontend {

// The principals' rates, and how much each principal asks of this frontend. A frontend has no state
// of its own, so it lists the principals through the log, as an operator would.
//
// Accounts only share out capacity: the lease machine decides what a key may do. So the list may
// lag, and until the first list is complete every key counts as in force, with no limit.
class Accounts {
 public:
  explicit Accounts(const nopaxos::FlowSettings& settings);

  [[nodiscard]] Account& of(nopaxos::Credential credential);
  [[nodiscard]] Account& operators() { return by_id(leases::principal_of(leases::kOperator)); }
  [[nodiscard]] bool admit_hello(nopaxos::Credential credential, Instant now);
  // While the frontend has too many hellos: whether this one is within its principal's share.
  [[nodiscard]] bool assure_hello(nopaxos::Credential credential, Instant now);

  // The ListPrincipals to send now, if any. Each must be followed by on_listed().
  [[nodiscard]] std::optional<leases::ListPrincipals> next_request(Instant now);
  void on_listed(ByteView result, Instant now);

  // Each frontend reports its demands, and the sequencer replies with the allowances.
  static void note_demand(Flow& connection, Priority priority, std::uint32_t cost);
  void measure_demands(Instant now);
  [[nodiscard]] const std::vector<nopaxos::Demand>& demands() const { return demands_; }
  void allow(const std::vector<nopaxos::Allowance>& allowances);

  void rank_busiest();  // Once in a second.
  [[nodiscard]] const std::vector<Usage>& busiest() const { return busiest_; }

 private:
  [[nodiscard]] Account& by_id(leases::PrincipalId id);

  const nopaxos::FlowSettings& settings_;
  std::map<leases::PrincipalId, Account> accounts_;
  std::vector<Account*> with_allowance_;

  std::uint64_t rounds_ = 0;  // Complete lists.
  Bytes after_;               // The last name that this round has reached.
  Duration pause_{};          // After this round. It grows with the length of the list.
  Instant ask_at_ = Instant::min();
  bool in_use_ = false;  // Since this round began. An idle frontend does not ask.

  std::optional<Instant> measured_at_;
  std::vector<nopaxos::Demand> demands_;
  std::vector<Usage> busiest_;
};

}  // namespace tidelock::frontend
