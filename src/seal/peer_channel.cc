#include "seal/peer_channel.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "wire/cursor.h"
#include "wire/pen.h"

namespace tidelock::seal {
namespace {

static_assert(wire::kMaxMessage + sizeof(RunId) <= PeerChannel::kFullPlain);

// No key has it. Such a run opens nothing, and only shows when its process was last heard.
constexpr Epoch kDeadEpoch = 0;

Key run_key(const Key& link_secret, const PeerHeader& header) {
  const std::array<std::uint64_t, 3> run{header.prefix.id, header.salt, header.from};
  return derive(link_secret, "peer", {bytes_of(run)});
}

Nonce nonce(const PeerHeader& header) { return {.lane = header.to, .counter = header.counter}; }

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

void PeerChannel::seal(nopaxos::Node to, ByteView message, Bytes& out, ByteView extension) {
  if (!gives_orders(own_.from)) return seal_to(party(to), message, out);
  Bytes padded;
  for (const ByteView part : {message, extension}) {
    wire::put_varint(padded, part.size());
    padded.append(part);
  }
  padded.resize(std::max(padded.size(), kFullPlain));
  seal_to(party(to), padded, out);
}

void PeerChannel::seal_for_replicas(ByteView message, Bytes& out) {
  seal_to(kAllReplicas, message, out);
}

void PeerChannel::seal_for_operator(const FromPeer& order, ByteView message, Bytes& out) {
  seal_to(order.from_monitor ? kMonitor : kOperator, Bytes(bytes_of(order.run)).append(message),
          out);
}

void PeerChannel::seal_to(Party to, ByteView plain, Bytes& out) {
  check(plain.size() <= kFullPlain, "a message fits a datagram");
  PeerHeader header = own_;
  header.to = to;
  header.counter = ++sent_[to];
  std::optional<Key>& key = own_keys_[to];
  if (!key) {
    const Key* secret = link_secret(*keyring_.find(keyring_.current), own_.from, to);
    check(secret != nullptr, "a process has the keys of its role");
    key = run_key(*secret, own_);
  }
  encrypt(*key, nonce(header), bytes_of(header), plain, out);
}

std::variant<FromPeer, Dropped, Complaint> PeerChannel::open(ByteView datagram, Instant now,
                                                             Bytes& plain) {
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
  if (!header || prefix->kind != Kind::kPeer ||
      (header->from > kOperator && header->from != kMonitor)) {
    return Dropped{Drop::kMalformed};
  }
  const bool for_all = header->to == kAllReplicas && own_.from < nopaxos::kMaxReplicas;
  if (header->to != own_.from && !for_all) return Dropped{Drop::kMisdirected};

  if (const auto why = authenticate(*header, datagram, now, plain)) {
    return turn_away(*header, datagram, *why, now);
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
std::variant<FromPeer, Dropped, Complaint> PeerChannel::unwrap(const PeerHeader& header,
                                                               ByteView plain) const {
  wire::Cursor in(plain);
  if (gives_orders(header.to) && in.fixed() != own_.prefix.id) return Dropped{Drop::kMisdirected};
  const ByteView message = gives_orders(header.from) ? in.take(in.varint()) : in.rest();
  const ByteView extension = gives_orders(header.from) ? in.take(in.varint()) : ByteView();
  if (!in.ok()) return Dropped{Drop::kMalformed};
  return FromPeer{node(header.from), RunId{header.prefix.id}, message, extension,
                  header.from == kMonitor};
}

}  // namespace tidelock::seal
