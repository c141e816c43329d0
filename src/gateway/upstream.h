// One event loop's side towards the cluster: a socket, and a few clients for each key in use.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "api/client_socket.h"
#include "base/shared_rate.h"
#include "gateway/kept_leases.h"
#include "gateway/pooled_client.h"
#include "gateway/reachability.h"
#include "gateway/token_floor.h"
#include "http/server.h"
#include "net/inbox.h"

namespace tidelock::gateway {

// The clients that all callers with one key share.
struct Pool {
  seal::PrincipalKey key;
  std::shared_ptr<http::Party> party;
  std::shared_ptr<TokenFloor> floor;
  std::list<PooledClient> clients;  // It only grows.
  KeptLeases kept;                  // In the seats of the first client.
  Instant used_at;
};

class Upstream {
 public:
  Upstream(const config::Config& config, const client::Settings& settings, TokenFloors& floors,
           http::Loop& loop, std::function<void(const std::string&)> on_silence);
  ~Upstream();

  // The pool for the request's key, which only the cluster can verify. Throws Refusal if the
  // request has no key at all, or if that key has no room for more such work. This is the only
  // limit that a request meets: none of its later steps is refused.
  [[nodiscard]] std::shared_ptr<Pool> admit(http::Exchange& exchange, http::Work work);
  // The client for one call, which must be made at once. It lives as long as its pool.
  [[nodiscard]] PooledClient& client_for(Pool& pool, Instant now);

  // `witness`, of `pool`, got a stale grant under `identity`. The loss lasts until that identity
  // ends, as all do at `accept-loss` and `restore`.
  void note_loss(const std::shared_ptr<Pool>& pool, PooledClient& witness,
                 leases::ClientId identity);

  [[nodiscard]] Duration retry_for() const { return settings_.retry_for; }

  // If not, this probes, and may be true a moment later.
  [[nodiscard]] bool reaches_cluster(Instant now);

  // Runs `job` when the timer fires. The caller may set the timer again until then.
  client::Timer& at(Instant when, std::function<void(Instant now)> job);

 private:
  [[nodiscard]] std::shared_ptr<Pool> pool_for(const http::Request& request);
  void await_end_of_loss(const std::shared_ptr<Pool>& pool, PooledClient& witness,
                         leases::ClientId identity);
  void receive();
  void spread_frontends(Instant now);
  void wake();
  void step();
  void forget_unused_pools(Instant now);
  void review_frontends(Instant now);
  void grow(Pool& pool, Instant now);
  PooledClient& add_client(Pool& pool);

  http::Loop& loop_;
  TokenFloors& floors_;
  client::Settings settings_;
  client::KnownFrontends spread_;  // What every client has been given.
  net::Inbox inbox_;
  net::Waker waker_;
  net::Poller poller_;
  api::ClientSocket socket_;

  std::function<void(const std::string&)> on_silence_;
  bool has_reported_silence_ = false;
  Reachability reachability_;
  SharedSocket shared_{socket_};
  client::Schedule schedule_;
  client::Timer sweeper_{schedule_, [this](Instant now) { forget_unused_pools(now); }};
  bool step_is_posted_ = false;
  Instant read_at_;
  Instant alarm_at_ = kNever;

  absl::flat_hash_map<std::string, std::shared_ptr<Pool>> pools_;  // By bearer token.
  SharedRateLimit new_keys_;  // By host, since the keys are unproven.
  std::shared_ptr<http::Party> unchecked_keys_ = std::make_shared<http::Party>();
  std::list<std::optional<client::Timer>> jobs_;
};

}  // namespace tidelock::gateway
