#pragma once

#include <array>
#include <cstdint>
#include <variant>
#include <vector>

#include "net/inbox.h"
#include "nopaxos/client_messages.h"
#include "seal/gate.h"
#include "server/reports.h"
#include "server/sequencer/recent_calls.h"
#include "server/sequencer/throttle.h"

namespace tidelock::server {

// What the sequencer's core tells a door. Outputs come from the slot of the last Proof.
struct Proof {
  ByteView certified;  // An encoded ToClient.
};
struct Refused {
  nopaxos::ConnectionId connection;
  nopaxos::Refusal refusal;
};
struct SessionChanged {
  bool ours = true;
};
// The session works. Clients that have been waiting for one are told so, and send their calls
// again.
struct Announcement {
  ByteView certified;
};
using ToDoor = std::variant<Proof, nopaxos::Output, Refused, SessionChanged, Announcement>;

// The sequencer's dealings with one share of the clients: it opens their datagrams, passes their
// calls on, and packs and seals the answers. It has no I/O and no thread of its own.
class Door {
 public:
  class Outlet {
   public:
    virtual ~Outlet() = default;
    [[nodiscard]] virtual bool to_core(const nopaxos::Request& request) = 0;  // False if full.
    virtual void to_client(const net::Datagram& datagram) = 0;
  };

  Door(const seal::Keyring& keyring, Throttle& throttle, Outlet& outlet);

  void from_client(const net::Datagram& datagram, Instant now);
  void from_core(const ToDoor& letter, Instant now);
  void flush();  // Until then, messages for one connection may wait to share a datagram.
  // All that had reached the socket by `when` has been read.
  void caught_up(Instant when) { recent_.caught_up(when); }
  [[nodiscard]] bool has_more_to_flush() const { return !uninformed_.empty(); }
  void rekey(const seal::Keyring& keyring) { gate_.rekey(keyring); }

  [[nodiscard]] const Drops& drops() const { return drops_; }
  [[nodiscard]] DoorCounts counts() const;
  [[nodiscard]] std::optional<Instant> old_key_used_at() const { return gate_.old_key_used_at(); }

 private:
  static constexpr std::size_t kParcels = 256;
  static constexpr Duration kWaitersSpeakWithin = 1s;
  static constexpr std::size_t kAnnouncementsPerFlush = 32;

  // The messages that wait for one connection.
  struct Parcel {
    nopaxos::ConnectionId connection;
    Bytes messages;
    std::uint64_t proof = 0;  // The number of the Proof that covers the next Answer, if any does.
  };

  void on_calls(const seal::FromClient& client, Instant now);
  void on_call(const nopaxos::Request& request, Instant now);
  void on_output(const nopaxos::Output& output, Instant now);
  void announce_to_some();
  void refuse(const Refused& refused);
  ByteView encode(const nopaxos::ToClient& message);
  Parcel& parcel_with_room(nopaxos::ConnectionId connection, std::size_t room);
  void send(Parcel& parcel);

  seal::Gate gate_;
  seal::WordHash secret_hash_;
  Throttle& throttle_;
  Outlet& outlet_;
  RecentCalls recent_;
  Bytes proof_;
  std::uint64_t proof_number_ = 0;
  std::array<Parcel, kParcels> parcels_;  // A connection whose place is taken sends that one off.
  std::vector<Parcel*> begun_;
  Bytes announcement_;
  std::vector<nopaxos::ConnectionId> uninformed_;
  Drops drops_;
  DoorCounts counts_;

  std::vector<nopaxos::Call> calls_;  // These are kept for their capacity.
  Bytes opened_, hashed_, encoded_, sealed_;
};

}  // namespace tidelock::server
