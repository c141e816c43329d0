#pragma once

#include <mutex>
#include <thread>

#include "net/outbox.h"
#include "server/intake.h"
#include "server/sequencer/door.h"
#include "server/sequencer/mailbox.h"
#include "server/setup.h"

namespace tidelock::server {

// Runs a Door on a thread and a socket of its own. The public part is for the core's thread.
class DoorThread final : Door::Outlet {
 public:
  DoorThread(const Setup& setup, std::size_t number, net::UdpSocket socket, Bell& cores_bell,
             Throttle& throttle);
  ~DoorThread() override;

  [[nodiscard]] Mailbox<nopaxos::Request>& requests() { return requests_; }
  [[nodiscard]] Mailbox<ToDoor>& letters() { return letters_; }
  void add_counts_to(SequencerReport& report) const;

 private:
  static constexpr std::size_t kMaxDrained = 64;  // Then the answers have their turn.
  // About 1,300 calls. A longer queue would fill with the retries of those who wait in it.
  static constexpr int kMaxBacklog = 1 << 20;
  enum Token : std::uint8_t { kClients, kBell };

  void run(const std::stop_token& stop);
  void wait();
  bool to_core(const nopaxos::Request& request) override;
  void to_client(const net::Datagram& datagram) override;

  const net::Station station_;
  net::UdpSocket socket_;
  net::Poller poller_{net::Poller::Idling::kSpinWhenBusy};
  Bell bell_;
  Mailbox<nopaxos::Request> requests_;
  Mailbox<ToDoor> letters_{bell_};
  Intake intake_;
  net::Impairment way_out_;  // Clients inject no faults, so we do it for both directions.
  net::Outbox outbox_{socket_, intake_.faults()};
  seal::KeyringWatch keys_;
  Door door_;
  Instant now_;

  mutable std::mutex published_mutex_;  // Contended only when someone asks for a report.
  Drops published_drops_;
  DoorCounts published_counts_;
  std::optional<Instant> published_old_key_use_;

  std::jthread thread_;
};

}  // namespace tidelock::server
