#pragma once

#include "protocol/group.h"
#include "protocol/messages.h"

namespace tidelock::nopaxos {

// Carries messages between servers, unreliably. It encodes a message before it returns, and never
// calls back into the sender.
class Network {
 public:
  virtual ~Network() = default;

  virtual void send(Node to, const Message& message) = 0;
  // From a sequencer to every replica: IP multicast where there is any, otherwise a copy each.
  virtual void multicast(const Message& message) = 0;
  // The same, but the replicas in `spared` need no copy.
  virtual void multicast_but(const ReplicaSet& /*spared*/, const Message& message) {
    multicast(message);
  }
};

}  // namespace tidelock::nopaxos
