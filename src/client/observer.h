#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"
#include "leases/operations/operations.h"
#include "protocol/client_messages.h"

namespace tidelock::client {

// "I hold this name until then."
struct LocalValidity {
  Bytes name;
  leases::Token token;
  std::uint16_t limit = leases::kExclusive;
  Instant until;
};

// Sees all that the clients of one connection say, hear and believe, for histories and checkers.
// It must not call back into them.
class Observer {
 public:
  virtual ~Observer() = default;

  // Once for each call, however often it is sent. One write may take several calls.
  virtual void on_call(nopaxos::CallId, const leases::Request&, Instant /*now*/) {}
  // An authentic datagram of nopaxos::ToClient, before any of its answers is handled.
  virtual void on_datagram(ByteView /*messages*/) {}
  // At most once for each call.
  virtual void on_answer(nopaxos::CallId, const leases::Result&, const nopaxos::Certificate&,
                         Instant /*now*/) {}
  // Instead of an answer: nobody waits for one any more. A copy may yet be executed.
  virtual void on_cancel(nopaxos::CallId) {}
  // The token is believed from `now` until `validity.until`, in place of what was said before. That
  // is no later than `now` when the holder has stopped believing.
  virtual void on_validity(const LocalValidity&, Instant /*now*/) {}
};

}  // namespace tidelock::client
