// Most requests are renewals, acquires, confirmations, releases and keep-alives, from a client that
// is in no trouble. This lets those through to their lanes, in a fraction of the instructions that
// LeaseMachine::answer() takes, and with no meeting. See journal/short-paths.md.
#pragma once

#include <deque>
#include <optional>

#include "leases/tables/short_write.h"
#include "protocol/batch.h"
#include "wire/cursor.h"

namespace tidelock::leases {

class Dispatcher;
struct Account;
struct State;

// For one batch.
class ShortPath {
 public:
  // `keep_alives` is room, which the next batch may use again.
  ShortPath(State& state, Dispatcher& dispatcher, std::deque<KeepAlive>& keep_alives)
      : state_(state), dispatcher_(dispatcher), keep_alives_(keep_alives) {}

  // The kind of `write` becomes kNone, unless `request` is exactly one well-formed ShortWrite.
  void decode(const nopaxos::Request& request, ShortWrite& write);

  // Dispatches the write, if it is plainly valid, is the first copy, and has room for its
  // result. Otherwise answer() must follow; what was done, it does again.
  [[nodiscard]] bool try_to_dispatch(const nopaxos::Request& request, ShortWrite& write);
  // The same for an AcquireAll that is valid and permitted, if the side lanes have all its names.
  [[nodiscard]] static bool try_to_span(State& state, Dispatcher& dispatcher,
                                        const Account& account, const nopaxos::Caller& caller,
                                        const Write& write);

  void forget_account() { credential_.reset(); }  // After whatever may have changed a principal.

 private:
  void decode_keep_alive(wire::Cursor& in, ShortWrite& write);
  void look_up(nopaxos::Credential credential);
  [[nodiscard]] bool is_plainly_valid(const ShortWrite& write) const;

  State& state_;
  Dispatcher& dispatcher_;
  std::deque<KeepAlive>& keep_alives_;
  std::size_t decoded_ = 0;                        // Of those.
  std::optional<nopaxos::Credential> credential_;  // The next two are for this one.
  const Account* account_ = nullptr;
  bool checks_names_ = false;
};

}  // namespace tidelock::leases
