#include "seal/peer_channel.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "wire/cursor.h"
#include "wire/pen.h"

namespace tidelock::seal {
namespace {

static_assert(wire::kMaxMessage + sizeof(RunId) <= PeerChannel::kMaxPlain);

// No key has it. Such a run opens nothing, and only shows when its process was last heard.
constexpr Epoch kDeadEpoch = 0;

Key run_key(const Key& link_secret, const PeerHeader& header) {
  const std::array<std::uint64_t, 3> run{header.prefix.id, header.salt, header.from};
  return derive(link_secret, "peer", {bytes_of(run)});
}

Nonce nonce(const PeerHeader& header) { return {.lane = header.to, .counter = header.counter}; }

Takes sender_takes(const PeerHeader& header) {
  return header.counter >= kPiecesTag ? Takes::kPieces : Takes::kWhole;
}

Epoch oldest_epoch(const PeerHeader& header) {
  return header.epoch - std::min<Epoch>(header.older_keys, header.epoch);
}

}  // namespace

PeerChannel::PeerChannel(RoleKeys keyring, std::optional<nopaxos::Node> self)
    : own_{.prefix = {.kind = Kind::kPeer, .id = random_word()},
           .salt = random_word(),
           .from = party(self)} {
  rekey(std::move(keyring));
}

void PeerChannel::rekey(RoleKeys keyring) {
  for (auto& runs : runs_) {
    for (Run& run : runs) {
      const KeyShare* key = keyring_.find(run.epoch);
      if (key == nullptr || !keyring.has(*key)) run.epoch = kDeadEpoch;
    }
  }
  keyring_ = std::move(keyring);
  if (gives_orders(own_.from))
    own_.from = keyring_.role == KeyRole::kMonitor ? kMonitor : kOperator;
  own_.epoch = keyring_.current;
  own_.older_keys = keyring_.current - keyring_.keys.front().epoch;
  own_keys_ = {};
}

const Key* PeerChannel::link_secret(const KeyShare& key, Party one, Party other) {
  const bool proxy = is_proxy(one) || is_proxy(other);
  const bool monitor = one == kMonitor || other == kMonitor;
  if (proxy && monitor) return &key.readers;
  const std::optional<Key>& secret = proxy ? key.proxies : monitor ? key.monitors : key.servers;
  return secret ? &*secret : nullptr;
}

PeerChannel::Party PeerChannel::party(std::optional<nopaxos::Node> node) {
  if (!node) return kOperator;
  if (node->role == nopaxos::Role::kProxy) return kFirstProxy + node->index;
  return node->role == nopaxos::Role::kReplica ? node->index : nopaxos::kMaxReplicas + node->index;
}

std::optional<nopaxos::Node> PeerChannel::node(Party party) {
  if (gives_orders(party)) return std::nullopt;
  if (party >= kFirstProxy) return nopaxos::proxy_node(party - kFirstProxy);
  return party < nopaxos::kMaxReplicas ? nopaxos::replica_node(party)
                                       : nopaxos::sequencer_node(party - nopaxos::kMaxReplicas);
}

std::vector<nopaxos::Node> PeerChannel::heard_lately(Instant now) const {
  std::vector<nopaxos::Node> nodes;
  const auto is_away = [&](const Run& run) { return run.is_away(now); };
  for (Party party = 0; party < kOperator; ++party) {
    if (!std::ranges::all_of(runs_[party], is_away)) nodes.push_back(*node(party));
  }
  return nodes;
}

Datagrams PeerChannel::seal(nopaxos::Node to, ByteView message, Bytes& out, ByteView extension,
                            Cut cut) {
  if (gives_orders(own_.from)) return seal_order(party(to), message, extension, out);
  return seal_to(party(to), message, peers_[party(to)].takes.value_or(Takes::kUnknown), cut, out);
}

// A server sends no more bytes than an order had. So if a report has two pieces, only the first
// comes at first, and from then on that server's orders have two as well.
Datagrams PeerChannel::seal_order(Party to, ByteView message, ByteView extension, Bytes& out) {
  Bytes padded;
  for (const ByteView part : {message, extension}) {
    wire::put_varint(padded, part.size());
    padded.append(part);
  }
  check_le(padded.size(), kMaxPlain, "an order fits a message");
  const Takes takes = peers_[to].takes.value_or(Takes::kUnknown);
  const bool is_long = padded.size() > kFullPlain;
  if (takes == Takes::kPieces && (is_long || peers_[to].sends_pieces)) {
    padded.resize(2 * kFullPlain);
  } else {
    padded.resize(takes == Takes::kWhole || is_long ? kMaxPlain : kFullPlain);
  }
  return seal_to(to, padded, takes, Cut::kAtFull, out);
}

// One that has never been heard has not voted either. It asks for the stamps that it has missed.
Takes PeerChannel::replicas_take() const {
  unsigned forms = 0;
  for (Party replica = 0; replica < nopaxos::kMaxReplicas; ++replica) {
    if (peers_[replica].takes) forms |= static_cast<unsigned>(*peers_[replica].takes);
  }
  return forms == 0 ? Takes::kUnknown : static_cast<Takes>(forms);
}

Datagrams PeerChannel::seal_for_replicas(ByteView message, Bytes& out) {
  return seal_to(kAllReplicas, message, replicas_take(), Cut::kAtFull, out);
}

Datagrams PeerChannel::seal_for_operator(const FromPeer& order, ByteView message, Bytes& out) {
  return seal_to(order.from_monitor ? kMonitor : kOperator,
                 Bytes(bytes_of(order.run)).append(message), order.takes, Cut::kAtFull, out);
}

Datagrams PeerChannel::seal_to(Party to, ByteView plain, Takes takes, Cut cut, Bytes& out) {
  check(plain.size() <= kMaxPlain || gives_orders(own_.from), "a message is within its bound");
  return seal_to_fit(plain, kFullPlain, takes, cut, out,
                     [&](Piece piece, ByteView bytes) { seal_piece(to, piece, bytes, out); });
}

void PeerChannel::seal_piece(Party to, Piece piece, ByteView plain, Bytes& out) {
  PeerHeader header = own_;
  header.prefix.kind = marked(Kind::kPeer, piece);
  header.to = to;
  header.counter = kPiecesTag + ++sent_[to];
  std::optional<Key>& key = own_keys_[to];
  if (!key) {
    const Key* secret = link_secret(*keyring_.find(keyring_.current), own_.from, to);
    check(secret != nullptr, "a process has the keys of its role");
    key = run_key(*secret, own_);
  }
  encrypt(*key, nonce(header), bytes_of(header), plain, out);
}

PeerChannel::Opened PeerChannel::open(ByteView datagram, Instant now, Bytes& plain) {
  const auto prefix = peek_prefix(datagram);
  if (!prefix) return Dropped{Drop::kMalformed};
  if (prefix->kind == Kind::kRejection) {
    auto complaint = read_rejection(datagram);
    if (!complaint || prefix->id != own_.prefix.id) return Dropped{Drop::kMisdirected};
    note_proofs(datagram);
    if (!gives_orders(own_.from)) return Dropped{Drop::kMisdirected};
    complaint->is_behind = datagram.substr(sizeof(Rejection)) == bytes_of(keyring_.cluster);
    return *complaint;
  }
  if (prefix->version != kVersion) return rejector_.reject(datagram, Drop::kOtherVersion, now);

  const auto header = peek<PeerHeader>(datagram);
  if (!header || !carries(prefix->kind, Kind::kPeer) ||
      (header->from > kOperator && header->from != kMonitor)) {
    return Dropped{Drop::kMalformed};
  }
  const bool for_all = header->to == kAllReplicas && own_.from < nopaxos::kMaxReplicas;
  if (header->to != own_.from && !for_all) return Dropped{Drop::kMisdirected};

  if (const auto why = authenticate(*header, datagram, now, plain)) {
    return turn_away(*header, datagram, *why, now);
  }
  Peer& peer = peers_[header->from];
  peer.takes = sender_takes(*header);
  if (const Piece piece = piece_of(prefix->kind); piece != Piece::kWhole) {
    peer.sends_pieces = true;
    if (!joiner_.join(bytes_of(first_of(*header)), piece, plain)) return Incomplete{};
  }
  return unwrap(*header, plain);
}

// An operator waits for an answer. A server gets one only if we can prove that its file is old.
Dropped PeerChannel::turn_away(const PeerHeader& header, ByteView datagram, Drop why, Instant now) {
  Bytes proofs;
  if (why == Drop::kUnknownEpoch) {
    for (Epoch step = 0; step < Keyring::kMaxKeys; ++step) {
      const RetirementProof* proof = keyring_.find_retired(oldest_epoch(header) + step);
      if (proof != nullptr) proofs += bytes_of(*proof);
    }
  }
  if (why == Drop::kReplayed || (!gives_orders(header.from) && proofs.empty())) return {why};
  // Another cluster's epochs say nothing of its key. A forger gains nothing by naming ours.
  const bool is_behind = header.epoch > keyring_.keys.back().epoch;
  return rejector_.reject(datagram, why, now,
                          is_behind ? bytes_of(keyring_.cluster) : ByteView(proofs));
}

void PeerChannel::note_proofs(ByteView rejection) {
  wire::Cursor in(rejection.substr(sizeof(Rejection)));
  for (std::size_t i = 0; i < Keyring::kMaxKeys; ++i) {
    const ByteView proof = in.take(sizeof(RetirementProof));
    if (!in.ok()) return;
    for (const KeyShare& key : keyring_.keys) {
      if (!key.is_retired_by(proof)) continue;
      retired_below_ = std::max(retired_below_, key.epoch + 1);
    }
  }
}

std::optional<Drop> PeerChannel::authenticate(const PeerHeader& header, ByteView datagram,
                                              Instant now, Bytes& plain) {
  const KeyShare* cluster = keyring_.find(header.epoch);
  if (!cluster || header.epoch == kDeadEpoch || header.epoch < retired_below_)
    return Drop::kUnknownEpoch;
  std::vector<Run>& runs = runs_[header.from];
  auto run = std::ranges::find_if(runs, [&](const Run& each) {
    return each.id == header.prefix.id && each.salt == header.salt && each.epoch == header.epoch;
  });
  const bool known = run != runs.end();
  const Key* secret = known ? nullptr : link_secret(*cluster, header.from, own_.from);
  if (!known && secret == nullptr) return Drop::kForged;
  const Key key = known ? run->key : run_key(*secret, header);
  if (!decrypt(key, nonce(header), sizeof header, datagram, plain)) return Drop::kForged;

  // A lesser key's word could end a rotation early, and cut off all who still use the old key.
  const bool is_lesser = cluster->has_roles && (is_proxy(header.from) || header.from == kMonitor);
  if (!is_lesser) retired_below_ = std::max(retired_below_, oldest_epoch(header));

  // It would let in clients of a key that we have retired. One that we have heard all along is from
  // before the retirement, and `retire-cluster-key` waits for those: see heard_lately().
  const bool has_old_file = oldest_epoch(header) < oldest_epoch(own_);
  const auto heard_all_along = [&](const Run& each) {
    return each.id == header.prefix.id && each.salt == header.salt && !each.is_away(now);
  };
  if (has_old_file && !gives_orders(header.from) && !gives_orders(own_.from) &&
      std::ranges::none_of(runs, heard_all_along)) {
    return Drop::kUnknownEpoch;
  }
  // Its file is from before our key, so it could open no answer but the proof of the retirement.
  if (has_old_file && gives_orders(header.from) && header.epoch < own_.epoch) {
    return Drop::kUnknownEpoch;
  }
  if (!known) {
    if (runs.size() == kMaxRunsPerSender) {
      runs.erase(std::ranges::min_element(runs, {}, &Run::heard_at));
    }
    run = runs.insert(runs.end(), Run{header.prefix.id, header.salt, header.epoch, key});
  }
  auto& window = header.to == kAllReplicas ? run->to_all : run->to_us;
  if (!window.is_fresh(header.counter)) return Drop::kReplayed;
  window.record(header.counter);
  run->heard_at = now;
  return std::nullopt;
}

// Takes off what seal() and seal_for_operator() put around a message.
PeerChannel::Opened PeerChannel::unwrap(const PeerHeader& header, ByteView plain) const {
  wire::Cursor in(plain);
  if (gives_orders(header.to) && in.fixed() != own_.prefix.id) return Dropped{Drop::kMisdirected};
  const ByteView message = gives_orders(header.from) ? in.take(in.varint()) : in.rest();
  const ByteView extension = gives_orders(header.from) ? in.take(in.varint()) : ByteView();
  if (!in.ok() || message.size() + extension.size() > kMaxPlain) return Dropped{Drop::kMalformed};
  const std::size_t datagrams = piece_of(header.prefix.kind) == Piece::kWhole ? 1 : 2;
  return FromPeer{.from = node(header.from),
                  .run = {header.prefix.id},
                  .message = message,
                  .extension = extension,
                  .from_monitor = header.from == kMonitor,
                  .takes = sender_takes(header),
                  .wire_bytes = plain.size() + datagrams * (sizeof header + kTagSize)};
}

}  // namespace tidelock::seal
