// Most writes are renewals, acquires of unused names and releases, which succeed, or acquires of
// held names, which are refused. This answers those, and only those, in a fraction of the
// instructions that LeaseMachine::answer() takes. See journal/short-paths.md.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "leases/machine/reads.h"
#include "leases/tables/short_write.h"
#include "protocol/batch.h"

namespace tidelock::leases {

struct Account;
struct State;
struct StoredResult;

// For one batch.
class ShortPath {
 public:
  explicit ShortPath(State& state) : state_(state) {}

  // The kind of `write` becomes kNone, unless `request` is exactly one well-formed ShortWrite.
  void decode(const nopaxos::Request& request, ShortWrite& write);

  // The reply that answer() would give, with the same effect, if that is a first Renewed, Granted,
  // Busy or Released for which there is room. Otherwise it is empty, and answer() must follow; what
  // was done, it does again.
  [[nodiscard]] ByteView try_to_answer(const nopaxos::Caller& caller, const ShortWrite& write);

  void forget_account() { credential_.reset(); }  // After whatever may have changed a principal.

 private:
  void look_up(nopaxos::Credential credential);
  [[nodiscard]] const Claim* find_held(const ShortWrite& write) const;
  [[nodiscard]] bool is_plainly_allowed(const ShortWrite& write, Millis granted_ttl) const;
  [[nodiscard]] StoredResult* begin(const nopaxos::Caller& caller, const Client& client,
                                    const ShortWrite& write) const;
  ByteView renew(const nopaxos::Caller& caller, const Client& client, const ShortWrite& write);
  ByteView acquire(const nopaxos::Caller& caller, const Client& client, const ShortWrite& write);
  ByteView refuse(const nopaxos::Caller& caller, const Client& client, const ShortWrite& write,
                  const Name& taken);
  ByteView release(const nopaxos::Caller& caller, const Client& client, const ShortWrite& write);

  State& state_;
  std::optional<nopaxos::Credential> credential_;  // The next two are for this one.
  const Account* account_ = nullptr;
  bool checks_names_ = false;
  BusyReply busy_;
};

}  // namespace tidelock::leases
