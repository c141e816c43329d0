#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/time.h"
#include "protocol/group.h"
#include "seal/drop.h"
#include "seal/keys.h"
#include "seal/packet.h"
#include "seal/pieces.h"
#include "seal/rejector.h"
#include "seal/replay_window.h"

namespace tidelock::seal {

// Names one PeerChannel, and so one run of a process.
using RunId = Opaque<struct RunIdTag>;

struct FromPeer {
  std::optional<nopaxos::Node> from;  // Nothing if it is from an operator or a monitor.
  RunId run;
  ByteView message;
  ByteView extension{};  // Only from those two.
  bool from_monitor = false;
  Takes takes = Takes::kWhole;  // How its sender takes a long message.
  std::size_t wire_bytes = 0;   // Of the datagrams that brought it.
};

// Seals and opens what holders of the cluster key say to each other: servers, and operators (the
// controller and the command line). It needs no handshake. Each channel seals under a key of its
// own, derived from a random salt, so nonces cannot repeat whatever is restarted or restored.
//
// A link with a proxy or a monitor is sealed under that role's secret, so neither can make a
// datagram that a replica, a sequencer or an operator takes for any other role's.
//
// Use it from one thread. The seal functions append a message's datagrams to `out`, and take a
// message of at most wire::kMaxMessage.
class PeerChannel {
 public:
  static constexpr Duration kAwayAfter = 30s;  // Of silence. It exceeds any heartbeat interval.

  // Between two servers a message may be this long, since nothing is put around it.
  static constexpr std::size_t kMaxPlain = wire::kMaxDatagram - sizeof(PeerHeader) - kTagSize;
  // One of this length fills a datagram.
  static constexpr std::size_t kFullPlain = wire::kFullDatagram - sizeof(PeerHeader) - kTagSize;

  using Opened = std::variant<FromPeer, Incomplete, Dropped, Complaint>;

  // `self` is nothing for an operator or a monitor, which differ only by their keys.
  PeerChannel(RoleKeys keyring, std::optional<nopaxos::Node> self);
  PeerChannel(PeerChannel&&) = default;  // A copy would repeat nonces.

  // An operator's datagrams are padded to the full size, so that no answer can amplify them. The
  // padding may begin with an `extension`.
  Datagrams seal(nopaxos::Node to, ByteView message, Bytes& out, ByteView extension = {},
                 Cut cut = Cut::kAtFull);
  // Every replica accepts them.
  Datagrams seal_for_replicas(ByteView message, Bytes& out);
  // Only that run of the operator's program accepts it.
  Datagrams seal_for_operator(const FromPeer& order, ByteView message, Bytes& out);

  // The message points into `plain`. Only an operator is given a Complaint.
  Opened open(ByteView datagram, Instant now, Bytes& plain);

  void rekey(RoleKeys keyring);
  // All keys before this one are retired. It is past our file's oldest if a peer has said so.
  [[nodiscard]] Epoch oldest_key() const {
    return std::max(keyring_.keys.front().epoch, retired_below_);
  }

  // The servers that a retirement would not cut off now, so it must wait for them to have the file.
  [[nodiscard]] std::vector<nopaxos::Node> heard_lately(Instant now) const;

  // A node, an operator, a monitor or all replicas, as a header names them.
  using Party = std::uint8_t;
  static Party party(std::optional<nopaxos::Node> node);

 private:
  static constexpr Party kFirstProxy = nopaxos::kMaxReplicas + nopaxos::kMaxSequencers;
  static constexpr Party kOperator = kFirstProxy + nopaxos::kMaxProxies;
  static constexpr Party kAllReplicas = kOperator + 1;
  static constexpr Party kMonitor = kAllReplicas + 1;
  static constexpr std::size_t kMaxRunsPerSender = 16;
  static constexpr std::size_t kWaitingPieces = 1024;

  // What we know of whoever was last heard under one name.
  struct Peer {
    std::optional<Takes> takes;
    bool sends_pieces = false;  // To an operator: its reports need orders of two datagrams.
  };

  // What we have heard from one other channel under one cluster key.
  struct Run {
    std::uint64_t id = 0;
    std::uint64_t salt = 0;
    Epoch epoch = 0;
    Key key{};
    ReplayWindow<1024> to_us;
    ReplayWindow<1024> to_all;
    Instant heard_at;

    [[nodiscard]] bool is_away(Instant now) const { return now - heard_at >= kAwayAfter; }
  };

  static std::optional<nopaxos::Node> node(Party party);
  static bool is_proxy(Party party) { return party >= kFirstProxy && party < kOperator; }
  static bool gives_orders(Party party) { return party == kOperator || party == kMonitor; }
  static const Key* link_secret(const KeyShare& key, Party one, Party other);  // Null if not ours.

  [[nodiscard]] Takes replicas_take() const;
  Datagrams seal_order(Party to, ByteView message, ByteView extension, Bytes& out);
  Datagrams seal_to(Party to, ByteView plain, Takes takes, Cut cut, Bytes& out);
  void seal_piece(Party to, Piece piece, ByteView plain, Bytes& out);
  std::optional<Drop> authenticate(const PeerHeader& header, ByteView datagram, Instant now,
                                   Bytes& plain);
  Dropped turn_away(const PeerHeader& header, ByteView datagram, Drop why, Instant now);
  void note_proofs(ByteView rejection);
  Opened unwrap(const PeerHeader& header, ByteView plain) const;

  RoleKeys keyring_;
  Epoch retired_below_ = 0;  // By a peer's word or proof. Our file may be an old copy.
  PeerHeader own_;           // The fields that all our datagrams share.
  std::array<std::optional<Key>, kMonitor + 1> own_keys_;  // By destination, once used.
  std::array<std::uint64_t, kMonitor + 1> sent_{};         // By destination.
  std::array<std::vector<Run>, kMonitor + 1> runs_;        // By sender.
  std::array<Peer, kMonitor + 1> peers_{};
  Joiner joiner_{kWaitingPieces};
  Rejector rejector_;
};

}  // namespace tidelock::seal
