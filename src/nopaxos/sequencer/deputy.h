#pragma once

#include "nopaxos/agenda.h"
#include "nopaxos/network.h"

namespace tidelock::nopaxos {

// A standby that forwards the calls of its share of the clients. See shares.h.
class Deputy {
 public:
  explicit Deputy(Network& network) : network_(network) {}

  void accept(const Appointment& appointment, Instant now);
  void resign();
  [[nodiscard]] const std::optional<Appointment>& appointment() const { return appointment_; }

  [[nodiscard]] bool serves(ConnectionId connection) const;
  void forward(const Request& request, bool urgent);
  void advance(Agenda& agenda);

 private:
  void send();

  Network& network_;
  std::optional<Appointment> appointment_;
  Instant appointed_at_;
  Instant send_at_;
  Bytes waiting_;  // A ForwardedCall after another.
  Bytes encoded_;
};

}  // namespace tidelock::nopaxos
