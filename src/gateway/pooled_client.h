#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>

#include "api/client_socket.h"
#include "client/range_reader.h"
#include "client/sealed_connection.h"
#include "gateway/refusal.h"

namespace tidelock::gateway {

class PooledClient;

// A frontend's datagram repeats the id of one that it was sent, which tells whose it is.
struct SharedSocket {
  api::ClientSocket& socket;
  absl::flat_hash_map<std::uint64_t, PooledClient*> owners;
  Instant unanswered_since = kNever;  // The first send after the last datagram that came.
};

// A connection to the cluster and an identity there, which carry the calls of many callers.
class PooledClient final : private client::Link {
 public:
  static constexpr std::size_t kIdleRank = 1;

  // `party` leaves its group once a frontend has welcomed the key.
  PooledClient(client::Topology topology, const seal::PrincipalKey& key,
               const client::Settings& settings, SharedSocket& shared, client::Schedule& schedule,
               http::Party& party);
  ~PooledClient() override;

  void write(leases::Operation operation, Instant now, client::ReplyHandler on_reply);
  void read(leases::Request request, Instant now, client::ReplyHandler on_reply);
  void list(const leases::List& list, Instant now, client::ReplyHandler on_reply);
  // As RangeReader::next(). It does not count as load.
  void next(leases::ReadRange range, const client::RangeReader::Timeout& timeout, Instant now,
            client::ReplyHandler on_reply);
  void enrol(Instant now);
  [[nodiscard]] Refusal explain(const client::Reply& reply) const;  // For one that is not done.

  // Returns whether the datagram had messages.
  bool receive(const nopaxos::Endpoint& from, ByteView datagram, Instant now);
  void set_known_frontends(client::KnownFrontends known, Instant now);

  // The lower, the sooner a new call would leave.
  [[nodiscard]] std::size_t rank(Instant now) const;
  [[nodiscard]] std::size_t load() const { return awaited_ - later_parts_; }
  [[nodiscard]] bool is_connected() const { return sealed_.channel().connected(); }
  [[nodiscard]] leases::ClientId identity() const { return client_.identity(); }
  [[nodiscard]] bool is_registered() const { return identity() != leases::ClientId{}; }
  [[nodiscard]] client::Connection& connection() { return sealed_.connection(); }
  // For keep-alives. Call wake() after anything that sets one of the client's timers.
  [[nodiscard]] client::Client& client() { return client_; }
  void wake(Instant now) { due_.set(now); }

 private:
  void send(const nopaxos::Endpoint& to, ByteView datagram) override;
  void advance(Instant now);
  [[nodiscard]] client::ReplyHandler counted(Instant now, client::ReplyHandler on_reply,
                                             bool continues = false);

  SharedSocket& shared_;
  http::Party& party_;
  std::deque<std::uint64_t> ids_;  // Of its latest datagrams.
  client::SealedConnection sealed_;
  client::Client client_;
  client::RangeReader ranges_{client_};
  client::Timer due_;
  std::size_t awaited_ = 0;      // Calls with no reply yet.
  std::size_t later_parts_ = 0;  // Of those, the ones that continue a call.
  std::size_t orphans_ = 0;  // Calls that ended as unknown since it was last idle, and may go on.
  std::size_t unsent_ = 0;   // Calls since it last advanced.
  Instant enrol_again_at_ = Instant::min();
  Instant give_up_at_ = kNever;
};

}  // namespace tidelock::gateway
