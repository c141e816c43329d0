#pragma once

#include <functional>

#include "frontend/frontend.h"
#include "frontend/triage.h"
#include "net/clock.h"
#include "net/outbox.h"
#include "seal/gate.h"
#include "seal/key_follower.h"
#include "server/frontend/farewell.h"
#include "server/frontend/greeter.h"
#include "server/frontend/send_policy.h"
#include "server/frontend/zone_resolver.h"
#include "server/intake.h"
#include "server/setup.h"

namespace tidelock::server {

// Gives a Frontend a socket and the keys: it opens the clients' datagrams and seals the replies.
// One thread uses it.
class ClientPort final : frontend::Outlet {
 public:
  using ToSequencer = std::function<void(std::uint8_t sequencer, const nopaxos::Upstream&)>;

  ClientPort(const Setup& setup, std::uint8_t thread, net::UdpSocket socket,
             ToSequencer to_sequencer);

  [[nodiscard]] int fd() const { return socket_.fd(); }  // For a Poller.
  [[nodiscard]] frontend::Frontend& frontend() { return frontend_; }

  // As PeerPort::oldest_key(), which may know better than the file.
  void set_oldest_key(seal::Epoch epoch) { frontend_.set_oldest_key(epoch); }

  void from_sequencer(std::uint8_t sequencer, const nopaxos::Downstream& message, Instant now);
  void drain();  // Passes on some of the datagrams that wait.
  // Gives the frontend its turn. Returns when to call these two again.
  [[nodiscard]] Instant advance();
  void flush();  // Sends the replies.
  [[nodiscard]] Instant deadline() const;

  // Takes the frontend out of service, and tells every connection of the other frontends.
  void leave() {
    frontend_.drain();
    farewell_.begin();
  }
  [[nodiscard]] bool has_told_everyone() const { return farewell_.is_over(); }

  [[nodiscard]] const Drops& drops() const { return drops_; }
  [[nodiscard]] FrontendReport report() const;
  [[nodiscard]] Instant old_key_used_at() const { return old_key_used_at_; }
  [[nodiscard]] seal::Fingerprint keys() const { return fingerprint_; }  // Those in use.

 private:
  static constexpr std::size_t kMaxDrained = 64;  // Then the answers have their turn.
  // About 5,000 calls. The frontend cannot see what waits here, or put renewals first.
  static constexpr int kMaxBacklog = 4 << 20;
  static constexpr std::size_t kLeastRoom = 512;  // That a datagram takes there, beyond its size.
  static constexpr std::size_t kLeastSocketful = 256;  // In datagrams.
  static constexpr std::size_t kPaddedFrom = 670;

  void shed_if_filling();
  void prefetch_for(std::span<const net::Datagram> datagrams) const;
  void on_datagram(const net::Datagram& datagram, Instant now);
  void on_messages(const seal::FromClient& client, const net::Address& source, Instant now);
  void send_route(const seal::Connection& connection);
  void send(const net::Datagram& datagram);
  void to_client(nopaxos::ConnectionId connection, ByteView messages) override;
  void to_sequencer(std::uint8_t sequencer, const nopaxos::Upstream& message) override;

  const net::Station station_;
  nopaxos::Endpoint advertised_;
  net::UdpSocket socket_;
  ToSequencer to_sequencer_;
  Intake intake_;
  net::Impairment way_out_;  // Clients inject no faults, so we do it for both directions.
  net::Outbox outbox_{socket_, intake_.faults()};
  SendPolicy send_policy_;
  ZoneResolver zones_;
  seal::KeyringFollower keys_;
  seal::Fingerprint fingerprint_ = keys_.key().fingerprint;
  seal::WordHash secret_hash_;
  frontend::Frontend frontend_;
  seal::Gate gate_;
  Greeter greeter_;
  Farewell farewell_;

  Instant now_;
  // By a client that its retirement would cut off. We cannot vouch for the time before we started,
  // or before that key became the old one, so those count as uses.
  Instant old_key_used_at_ = net::now();
  seal::Epoch current_key_ = keys_.key().current;
  Drops drops_;
  frontend::Triage triage_{kMaxBacklog / kLeastRoom};
  std::ptrdiff_t unread_ = kMaxBacklog;  // Of the bytes that waited when this socketful began.
  std::size_t read_ = 0;                 // Its datagrams so far.
  std::uint32_t dropped_ = 0;            // By the socket, before it.
  nopaxos::ConnectionId last_told_;      // In this turn.
  Bytes opened_, padded_, sealed_;       // Kept for their capacity.
};

}  // namespace tidelock::server
