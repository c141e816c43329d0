#pragma once

#include <optional>

#include "base/entropy.h"
#include "nopaxos/client_messages.h"
#include "nopaxos/network.h"
#include "nopaxos/settings.h"
#include "nopaxos/status.h"

namespace tidelock::nopaxos {

// The way back to the clients.
class Courier {
 public:
  virtual ~Courier() = default;
  // `outputs` is a concatenation of the Outputs of the slot that `certificate` covers.
  virtual void deliver(const Certificate& certificate, ByteView outputs) = 0;
};

// Stamps requests and relays their results. It starts as a standby, and becomes one again when the
// group saves another's session. Like Replica, it has no I/O and no thread of its own.
class Sequencer {
 public:
  Sequencer(const Settings& settings, Network& network, Courier& courier, Entropy entropy);

  // Queues a request for the next stamp, or says why not. Its body is at most kMaxRequestBody.
  [[nodiscard]] std::optional<Refusal::Reason> submit(const Request& request);
  void receive(Node from, const Message& message, Instant now);
  // Returns when to call again. `now` must have been read after every submitted request arrived.
  Instant advance(Instant now);

  // Asks the group to replace session `replaces` with ours, even if its sequencer seems to work.
  void take_over(SessionNumber replaces);

  [[nodiscard]] SequencerStatus status() const;
};

}  // namespace tidelock::nopaxos
