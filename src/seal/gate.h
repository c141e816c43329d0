#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "base/rate_limit.h"
#include "base/time.h"
#include "protocol/batch.h"
#include "seal/connection_table.h"
#include "seal/cookie_tag.h"
#include "seal/drop.h"
#include "seal/hello_cookies.h"
#include "seal/keys.h"
#include "seal/packet.h"
#include "seal/pieces.h"
#include "seal/rejector.h"
#include "seal/welcome.h"

namespace tidelock::seal {

// A client's datagrams must all reach one Gate. A reuseport filter loads the 32-bit big-endian word
// at this offset in the payload, modulo the number of threads; thread_of() gives the same answer.
inline constexpr std::size_t kSteeringOffset = offsetof(Prefix, id);

constexpr std::size_t thread_of(nopaxos::ConnectionId connection, std::size_t threads) {
  return __builtin_bswap32(static_cast<std::uint32_t>(connection.low)) % threads;
}

struct FromClient {
  nopaxos::Caller caller;
  ByteView messages;
  RateLimit& pace;       // Kept with the connection, for the frontend's use.
  bool old_key = false;  // It came under a cluster key other than the current one.
  Epoch epoch = 0;
  Instant& clock_origin;  // Kept with the connection, like `pace`.
};

// A challenge or a welcome, to be sent back to the hello's source. It is no longer than the hello.
struct HelloReply {
  ByteView datagram;
};

struct ForClient {
  ByteView source;  // Where to send them. It is valid until the next Gate::open().
  Datagrams datagrams;
};

// A frontend's end of its clients' connections, used by that frontend's thread alone.
//
// A connection's key is derived from the cluster key, its id, its credential and its source
// address. So another frontend needs no handshake, and a datagram is worthless from any other
// address: a replay cannot redirect replies, and nobody can aim them at a third party.
class Gate {
 public:
  // Asked before each welcome, so that no one key can take all turns. A replayed hello never gets
  // this far.
  using HelloQuota = std::function<bool(nopaxos::Credential, Instant now)>;

  using Opened = std::variant<FromClient, Incomplete, HelloReply, Welcome, Dropped>;

  // Welcomes a second, until set_welcome_rate(). They take about half of the Gate's own thread.
  static constexpr std::uint32_t kFirstWelcomeRate = 10'000;
  static constexpr std::uint32_t kLeastWelcomeRate = 6'000;

  // A hello passes even while the Gate is over its own limit, if `assured` admits it. That must
  // admit fewer than kLeastWelcomeRate in all.
  explicit Gate(RoleKeys keyring, HelloQuota quota = {}, HelloQuota assured = {});
  Gate(Gate&&) = default;  // A copy would repeat nonces.

  void prefetch(Prefetch step, nopaxos::ConnectionId id) const { table_.prefetch(step, id); }

  // `source` is as for Source. The result points into `plain` or this Gate, until the next call.
  // `host` is the source without its port.
  Opened open(ByteView datagram, ByteView source, Instant now, Bytes& plain, ByteView host = {});

  // Appends the datagrams to `out`. Does nothing if we have not heard from that connection. At most
  // wire::kMaxMessage.
  std::optional<ForClient> seal(nopaxos::ConnectionId to, ByteView messages, Bytes& out);

  // The host can seal this many welcomes a second on another thread. From now on open() returns
  // each as a Welcome, unless they are so few that the Gate can spare them the detour.
  void set_welcome_rate(std::uint32_t per_second) {
    welcome_rate_.per_second = std::max(per_second, kLeastWelcomeRate);
    host_seals_welcomes_ = true;
  }

  void rekey(RoleKeys keyring);
  // Earlier keys count as retired, though the keyring may have them.
  void set_oldest_key(Epoch epoch) { oldest_key_ = epoch; }
  // After that time our keys may be an old copy, so a key that they do not know gets no rejection.
  void vouch_for_keys_until(Instant end) { keys_current_until_ = end; }
  [[nodiscard]] const CookieTag& cookie_tag() const { return cookie_tag_; }
  [[nodiscard]] std::size_t connections() const { return table_.size(); }
  [[nodiscard]] const Connection& connection(std::size_t index) const { return table_.at(index); }
  [[nodiscard]] std::size_t recent_connections(Instant now) const { return table_.recent(now); }

 private:
  static constexpr std::size_t kWaitingPieces = 1024;
  static constexpr Rate kFewWelcomes{.per_second = 200, .burst = 16};
  // A host that has had more welcomes than this finds every limit as it was kKeptForModestHosts
  // turns ago. The turns that have accrued since are kept for the other hosts.
  static constexpr Rate kModestHost{.per_second = 1, .burst = 8};
  static constexpr int kKeptForModestHosts = 1000;  // Half of a burst.

  [[nodiscard]] const KeyShare* key_in_force(Epoch epoch) const {
    return epoch < oldest_key_ ? nullptr : keyring_.find(epoch);
  }
  // Its own code then tells its user that the cluster has another version, and to match that.
  Dropped reject_old_client(ByteView datagram, Instant now) {
    return rejector_.reject(datagram, Drop::kOtherVersion, now, {}, kClientVersion);
  }
  Dropped reject_key(ByteView datagram, Drop why, Instant now) {
    return now < keys_current_until_ ? rejector_.reject(datagram, why, now) : Dropped{why};
  }
  Opened on_hello(ByteView datagram, ByteView source, ByteView host, Instant now);
  [[nodiscard]] nopaxos::ConnectionId connection_of(const PublicKey& client, bool writes) const;
  RateLimit& welcomes_of(ByteView host);
  ByteView challenge(const Hello& hello, const Key& principal, const Cookie& cookie);
  [[nodiscard]] bool is_too_crowded_for(nopaxos::Credential credential, Instant now);
  [[nodiscard]] Cookie appoint(const Hello& hello, Instant now);
  Opened on_messages(ByteView datagram, ByteView source, Instant now, Bytes& plain);
  void seal_with(const Key& key, Prefix prefix, ByteView plain, Bytes& out);

  RoleKeys keyring_;
  Epoch oldest_key_ = 0;
  Instant keys_current_until_ = kNever;
  std::map<Epoch, KeyPair> identities_;
  ConnectionTable table_;
  // Every sequencer seals under the same keys, so each Gate counts from its own random 95 bits.
  Nonce nonce_;
  HelloQuota hello_quota_;
  HelloQuota assured_hellos_;
  Rate welcome_rate_{.per_second = kFirstWelcomeRate, .burst = 2'000};
  RateLimit hello_limit_;
  RateLimit own_welcomes_;
  bool host_seals_welcomes_ = false;
  std::array<Instant, 61> last_appointments_{};  // By key, so that one cannot book all the others'.
  std::vector<RateLimit> welcomes_{1024};        // By a hash of the host.
  std::uint64_t welcomes_salt_ = random_word();
  CookieTag cookie_tag_;
  HelloCookies cookies_{cookie_tag_.word};
  Bytes hello_reply_;
  Joiner joiner_{kWaitingPieces};
  Rejector rejector_;
};

}  // namespace tidelock::seal
