#include "seal/gate.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "seal/handshake.h"

namespace tidelock::seal {
namespace {

Key connection_key(const Key& root, nopaxos::Caller caller, ByteView source) {
  return derive(root, "connection", {bytes_of(caller), source});
}

// Nothing at a proxy, for a connection that writes as the operator.
const std::optional<Key>& connection_root(const KeyShare& cluster, nopaxos::Caller caller) {
  const bool only_reads = caller.connection.high == nopaxos::kReadOnlyConnection;
  return only_reads ? cluster.proxies : cluster.root_of(caller.credential);
}

nopaxos::ConnectionId with_cookie_tag(nopaxos::ConnectionId id, const CookieTag& cookie_tag) {
  const std::uint64_t word = std::bit_cast<std::uint32_t>(cookie_tag.word);
  return {id.low, word << 32 | (id.high & UINT32_MAX)};
}

// `tagged` is the client's counter, or its hello's id.
Prefix prefix_for(std::uint64_t tagged, Kind kind, std::uint64_t id) {
  return {.version = tagged >= kPiecesTag ? kPiecesVersion : kVersion, .kind = kind, .id = id};
}

bool is_signed_with(const Key& secret, const Hello& hello) {
  return equal_in_constant_time(bytes_of(hello.proof), bytes_of(hello_proof(secret, hello)));
}

}  // namespace

Gate::Gate(RoleKeys keyring, HelloQuota quota, HelloQuota assured)
    : nonce_{.lane = static_cast<std::uint32_t>(random_word()) | kSequencerLanes,
             .counter = random_word()},
      hello_quota_(std::move(quota)),
      assured_hellos_(std::move(assured)),
      cookie_tag_{*peek<CookieTag::Word>(bytes_of(derive(keyring.naming, "watchword"))),
                  keyring.began_at_version_3()} {
  rekey(std::move(keyring));
}

void Gate::rekey(RoleKeys keyring) {
  for (const KeyShare& key : keyring_.keys) {
    if (!keyring.has(key)) table_.forget_keys(key.epoch);
  }
  keyring_ = std::move(keyring);
  identities_.clear();
  for (const KeyShare& key : keyring_.keys) {
    identities_.emplace(key.epoch, key.sequencer_identity());
  }
}

Gate::Opened Gate::open(ByteView datagram, ByteView source, Instant now, Bytes& plain,
                        ByteView host) {
  const auto prefix = peek_prefix(datagram);
  if (!prefix) return Dropped{Drop::kMalformed};
  // Our file is an old copy. A rejection would blame the clients that have the right key.
  if (oldest_key_ > keyring_.keys.back().epoch) return Dropped{Drop::kUnknownEpoch};
  const bool is_reflected =
      carries(prefix->kind, Kind::kToClient) || prefix->kind == Kind::kWelcome;
  if (is_reflected && prefix->version == kPiecesVersion) return Dropped{Drop::kMisdirected};
  if (prefix->version != kVersion) return rejector_.reject(datagram, Drop::kOtherVersion, now);
  if (carries(prefix->kind, Kind::kFromClient)) return on_messages(datagram, source, now, plain);
  if (prefix->kind == Kind::kHello) return on_hello(datagram, source, host, now);
  return Dropped{Drop::kMisdirected};
}

// Keeps nothing of the connection. The cheap checks come first.
Gate::Opened Gate::on_hello(ByteView datagram, ByteView source, ByteView host, Instant now) {
  if (datagram.size() != sizeof(Hello)) return Dropped{Drop::kMalformed};
  const Hello hello = *peek<Hello>(datagram);
  if (hello.prefix.id < kClientVersionTag) return reject_old_client(datagram, now);
  const KeyShare* cluster = key_in_force(hello.epoch);
  if (!cluster) return reject_key(datagram, Drop::kUnknownEpoch, now);
  const nopaxos::Credential credential{hello.credential};
  const std::optional<Key> whole = cluster->principal_secret(credential);
  const bool writes = whole && is_signed_with(*whole, hello);
  const Key principal = writes ? *whole : cluster->reading_secret(credential);
  if (!writes && !is_signed_with(principal, hello)) {
    // A proxy cannot tell the operator's hello from a forgery, so it blames no key.
    return whole ? reject_key(datagram, Drop::kForged, now) : Dropped{Drop::kMisdirected};
  }

  if (hello.cookie == Cookie{}) {
    return HelloReply{challenge(hello, principal, cookies_.issue(hello, source, now))};
  }
  if (!cookies_.is_fresh(hello, source, now)) return Dropped{Drop::kReplayed};
  RateLimit& welcomes = welcomes_of(host);
  const bool is_modest = RateLimit(welcomes).admit(kModestHost, now);
  const Duration turn = Duration(1s) / welcome_rate_.per_second;
  const Instant as_of = is_modest ? now : now - kKeptForModestHosts * turn;
  if (is_too_crowded_for(credential, as_of)) {
    return Dropped{Drop::kTooManyHellos, challenge(hello, principal, appoint(hello, now))};
  }
  // A hello that one limit refuses is charged to neither, since its cookie can be presented again.
  // An assured one overdraws the Gate's limit, so those that crowd the Gate pay for it.
  if (hello_quota_ && !hello_quota_(credential, as_of)) return Dropped{Drop::kTooManyHellos};
  hello_limit_.charge(welcome_rate_.per_second, as_of, 1);
  if (is_modest) welcomes.charge(kModestHost.per_second, now, 1);
  cookies_.spend(hello);

  const auto client = std::bit_cast<PublicKey>(hello.client);
  // Anyone may name another's public key, but only its owner can read the welcome.
  const nopaxos::ConnectionId id = connection_of(client, writes);
  const nopaxos::Caller caller{id, credential};
  const Grant grant{id, connection_key(connection_root(*cluster, caller).value(), caller, source)};
  ++nonce_.counter;
  const ToClientHeader header{prefix_for(hello.prefix.id, Kind::kWelcome, hello.prefix.id), nonce_};
  Welcome welcome{identities_.at(cluster->epoch), client, principal, header, grant};
  if (host_seals_welcomes_ && !own_welcomes_.admit(kFewWelcomes, now)) return welcome;
  hello_reply_.clear();
  if (!welcome.seal(hello_reply_)) return Dropped{Drop::kMalformed};
  return HelloReply{hello_reply_};
}

// A client keeps its id through an upgrade, so the ids of an older cluster have no cookie tag.
nopaxos::ConnectionId Gate::connection_of(const PublicKey& client, bool writes) const {
  const Key hash = derive(keyring_.naming, "id", {bytes_of(client)});
  if (!writes) return {hash[0].value, nopaxos::kReadOnlyConnection};
  const nopaxos::ConnectionId id{hash[0].value, hash[1].value};
  return keyring_.began_at_version_3() ? with_cookie_tag(id, cookie_tag_) : id;
}

RateLimit& Gate::welcomes_of(ByteView host) {
  const Key hash = derive(keyring_.naming, "host", {bytes_of(welcomes_salt_), host});
  return welcomes_[hash[0].value % welcomes_.size()];
}

// Challenges have no rate limit, because replayed hellos could use it up.
ByteView Gate::challenge(const Hello& hello, const Key& principal, const Cookie& cookie) {
  Challenge challenge{.prefix = {.kind = Kind::kChallenge, .id = hello.prefix.id},
                      .cookie = cookie};
  challenge.proof = challenge_proof(principal, challenge);
  return hello_reply_ = bytes_of(challenge);
}

bool Gate::is_too_crowded_for(nopaxos::Credential credential, Instant now) {
  return !RateLimit(hello_limit_).admit(welcome_rate_, now) &&
         !(assured_hellos_ && assured_hellos_(credential, now));
}

// Clients that are turned away come back one by one, as fast as they can be welcomed. A hello that
// books a time spends its cookie, so a replay books none. The others come after the last booking.
Cookie Gate::appoint(const Hello& hello, Instant now) {
  Instant& last = last_appointments_[hello.credential % last_appointments_.size()];
  last = std::max(last, now);
  const auto wait = std::chrono::ceil<std::chrono::milliseconds>(last - now).count();
  if (wait < Appointment::kMostMillis) {
    last += Duration(1s) / welcome_rate_.per_second;
    cookies_.spend(hello);
  }
  const auto millis = std::min<std::int64_t>(wait, Appointment::kMostMillis);
  return std::bit_cast<Cookie>(Appointment{.millis = static_cast<std::uint16_t>(millis)});
}

Gate::Opened Gate::on_messages(ByteView datagram, ByteView source, Instant now, Bytes& plain) {
  const auto header = peek<FromClientHeader>(datagram);
  if (!header) return Dropped{Drop::kMalformed};
  if (header->counter < kClientVersionTag) return reject_old_client(datagram, now);
  const KeyShare* cluster = key_in_force(header->epoch);
  if (!cluster) return reject_key(datagram, Drop::kUnknownEpoch, now);

  const nopaxos::Caller caller{{header->prefix.id, header->id_high}, {header->credential}};
  Connection* connection = table_.find(caller.connection);
  if (connection && !connection->window.is_fresh(header->counter)) return Dropped{Drop::kReplayed};
  const bool cached = connection && connection->epoch == header->epoch &&
                      connection->credential == header->credential &&
                      connection->source.view() == source;
  if (!cached && !connection_root(*cluster, caller)) return Dropped{Drop::kMisdirected};
  const Key key =
      cached ? connection->key : connection_key(*connection_root(*cluster, caller), caller, source);
  if (!decrypt(key, {.counter = header->counter}, sizeof *header, datagram, plain)) {
    return rejector_.reject(datagram, Drop::kForged, now);
  }

  if (!connection) {
    const nopaxos::ConnectionId id = caller.connection;
    connection = &table_.add(id);
    // A frontend of an earlier release may have welcomed it.
    cookie_tag_.in_ids &=
        id.high == nopaxos::kReadOnlyConnection || id == with_cookie_tag(id, cookie_tag_);
  }
  connection->window.record(header->counter);
  table_.note_heard(*connection, now);
  // Replies follow the newest datagram, so a straggler cannot bring back an old key or address.
  if (!cached && header->counter == connection->window.highest()) {
    connection->key = key;
    connection->epoch = header->epoch;
    connection->credential = header->credential;
    connection->source = Source(source);
  }
  if (const Piece piece = piece_of(header->prefix.kind); piece != Piece::kWhole) {
    if (!joiner_.join(bytes_of(first_of(*header)), piece, plain)) return Incomplete{};
    if (plain.size() > wire::kMaxMessage) return Dropped{Drop::kMalformed};
  }
  return FromClient{caller,           plain,
                    connection->pace, header->epoch != keyring_.current,
                    header->epoch,    connection->clock_origin};
}

std::optional<ForClient> Gate::seal(nopaxos::ConnectionId to, ByteView messages, Bytes& out) {
  check(messages.size() <= wire::kMaxMessage, "the messages are within their bound");
  const Connection* connection = table_.find(to);
  if (!connection || !key_in_force(connection->epoch)) return std::nullopt;
  constexpr std::size_t kRoom = wire::kFullDatagram - sizeof(ToClientHeader) - kTagSize;
  const std::uint64_t counter = connection->window.highest();
  const auto seal_piece = [&](Piece piece, ByteView plain) {
    seal_with(connection->key, prefix_for(counter, marked(Kind::kToClient, piece), to.low), plain,
              out);
  };
  const Takes takes = counter >= kPiecesTag ? Takes::kPieces : Takes::kWhole;
  return ForClient{connection->source.view(),
                   seal_to_fit(messages, kRoom, takes, Cut::kAtFull, out, seal_piece)};
}

void Gate::seal_with(const Key& key, Prefix prefix, ByteView plain, Bytes& out) {
  ++nonce_.counter;
  encrypt(key, nonce_, bytes_of(ToClientHeader{prefix, nonce_}), plain, out);
}

}  // namespace tidelock::seal
