#include "gateway/upstream.h"

#include <algorithm>

#include "base/error.h"
#include "config/endpoints.h"
#include "net/clock.h"
#include "seal/key_file.h"

namespace tidelock::gateway {
namespace {

constexpr std::size_t kMaxClientsInPool = 32;
// Only new work meets this limit. Upkeep is bounded by the connections that await it.
constexpr std::size_t kMaxClientLoad = 2048;
// A new key costs four X25519 operations, so forged ones can take a tenth of a thread at most.
constexpr Rate kNewKeys{.per_second = 400, .burst = 1000};
constexpr Duration kPoolLasts = 10min;  // By then the cluster has evicted its clients.
constexpr Duration kPoolSweepInterval = 1s;
constexpr Duration kLongestUnread = 250us;
constexpr Duration kSilenceIsReportedAfter = 2s;
constexpr Duration kLossCheckInterval = 200ms;

}  // namespace

Upstream::Upstream(const config::Config& config, const client::Settings& settings,
                   TokenFloors& floors, http::Loop& loop,
                   std::function<void(const std::string&)> on_silence)
    : loop_(loop),
      floors_(floors),
      settings_(settings),
      socket_(config, {}, poller_, waker_),
      on_silence_(std::move(on_silence)) {
  poller_.watch(waker_.fd());
  loop_.watch(poller_.fd(), [this] { receive(); });
  sweeper_.set(net::now());
}

// A call in progress holds its pool, and a client of that pool holds the call.
Upstream::~Upstream() {
  for (const auto& [bearer, pool] : pools_) {
    pool->kept.clear();
    pool->clients.clear();
  }
}

// Keys that no frontend has welcomed cost nothing to make, so together they have one share. A good
// key that finds that share used up still gets its handshake, and its own share when it retries.
std::shared_ptr<Pool> Upstream::admit(http::Exchange& exchange, http::Work work) {
  std::shared_ptr<Pool> pool = pool_for(exchange.request());
  if (work == http::Work::kNew && client_for(*pool, net::now()).load() >= kMaxClientLoad) {
    throw Refusal{kUnavailable, "too many of this key's requests are waiting for the cluster"};
  }
  PooledClient& first = pool->clients.front();
  if (exchange.reserve(pool->party, work)) return pool;
  if (first.is_connected()) {
    throw Refusal{kUnavailable, "this key has too many requests in progress at this gateway"};
  }
  pool->used_at = net::now();
  first.enrol(pool->used_at);
  wake();
  throw Refusal{kUnavailable,
                "too many requests are waiting for their keys to be checked; try again"};
}

std::shared_ptr<Pool> Upstream::pool_for(const http::Request& request) {
  const std::string& bearer = request.bearer;
  if (const auto found = pools_.find(bearer); found != pools_.end()) return found->second;
  if (!bearer.starts_with("tidelock-")) {
    throw Refusal{kUnauthenticated,
                  "send the line in a principal's key file, as \"Authorization: Bearer LINE\""};
  }
  if (!new_keys_.admit(kNewKeys, request.peer, net::now())) {
    throw Refusal{kUnavailable, "the gateway is being shown too many new keys; try again"};
  }
  const auto pool = std::make_shared<Pool>();
  try {
    pool->key = seal::parse_principal_key(bearer);
  } catch (const Error& error) {
    throw Refusal{kUnauthenticated, error.what()};
  }
  // Base64 has many spellings of one key, and each would keep a pool.
  if (seal::to_text(pool->key) != bearer + '\n') {
    throw Refusal{kUnauthenticated, "the key has stray characters; send it exactly as in its file"};
  }
  pool->party = std::make_shared<http::Party>(unchecked_keys_);
  pool->floor = floors_.floor_for(pool->key);
  add_client(*pool);
  return pools_[bearer] = pool;
}

// A client has one batch out at a time, and spaces its datagrams. So a call leaves at once only
// from an idle client, or with a batch that this turn of the loop has begun.
PooledClient& Upstream::client_for(Pool& pool, Instant now) {
  pool.used_at = now;
  wake();
  PooledClient* best = &pool.clients.front();
  for (PooledClient& client : pool.clients) {
    if (client.is_registered() && client.rank(now) < best->rank(now)) best = &client;
  }
  if (best->is_registered() && best->rank(now) > PooledClient::kIdleRank) grow(pool, now);
  return *best;
}

void Upstream::note_loss(const std::shared_ptr<Pool>& pool, PooledClient& witness,
                         leases::ClientId identity) {
  if (pool->floor->begin_loss()) await_end_of_loss(pool, witness, identity);
}

// Other threads and keys wait for this news, so it cannot be left to the witness's next caller.
// Resolving a number that no write has used changes nothing. An identity also ends with its key.
void Upstream::await_end_of_loss(const std::shared_ptr<Pool>& pool, PooledClient& witness,
                                 leases::ClientId identity) {
  const auto on_reply = [this, pool, &witness, identity](const client::Reply& reply) {
    if (witness.identity() != identity ||
        witness.explain(reply).code.name == kUnauthenticated.name) {
      return pool->floor->end_loss();
    }
    await_end_of_loss(pool, witness, identity);
  };
  at(net::now() + kLossCheckInterval,
     [&witness, on_reply](Instant now) { witness.write(leases::Resolve{}, now, on_reply); });
}

// No call waits for the new client, or fails if the principal's quota has no room for it.
void Upstream::grow(Pool& pool, Instant now) {
  const auto unregistered = std::ranges::find(pool.clients, false, &PooledClient::is_registered);
  if (unregistered != pool.clients.end()) return unregistered->enrol(now);
  if (pool.clients.size() < kMaxClientsInPool) add_client(pool).enrol(now);
}

PooledClient& Upstream::add_client(Pool& pool) {
  return pool.clients.emplace_back(client::Topology{socket_.frontends()}, pool.key, settings_,
                                   shared_, schedule_, *pool.party);
}

bool Upstream::reaches_cluster(Instant now) {
  if (reachability_.is_reachable(now)) return true;
  shared_.unanswered_since = std::min(shared_.unanswered_since, now);
  reachability_.probe(socket_, now);
  return false;
}

client::Timer& Upstream::at(Instant when, std::function<void(Instant now)> job) {
  const auto slot = jobs_.emplace(jobs_.end());
  slot->emplace(schedule_, [this, slot, job = std::move(job)](Instant now) {
    job(now);
    jobs_.erase(slot);
  });
  (*slot)->set(when);
  wake();
  return **slot;
}

void Upstream::receive() {
  const std::span datagrams = inbox_.receive(socket_.socket());
  const Instant now = read_at_ = net::now();
  for (const net::Datagram& datagram : datagrams) {
    const std::optional prefix = seal::peek_prefix(datagram.bytes);
    if (!prefix) continue;
    const auto owner = shared_.owners.find(std::uint64_t{prefix->id});
    const bool is_owned = owner != shared_.owners.end();
    if (!is_owned && prefix->id != reachability_.probe_id()) continue;
    reachability_.hear(now);
    shared_.unanswered_since = kNever;
    has_reported_silence_ = false;
    const nopaxos::Endpoint from = config::endpoint_of(datagram.peer);
    socket_.on_datagram(
        [&] { return is_owned && owner->second->receive(from, datagram.bytes, now); }, now);
  }
  if (datagrams.empty()) waker_.clear();
  if (socket_.poll()) spread_frontends(now);
  wake();
}

// A client that was cut off may know none of the frontends that the process has learned since.
void Upstream::spread_frontends(Instant now) {
  client::KnownFrontends known = socket_.frontends();
  if (known == spread_) return;
  spread_ = std::move(known);
  for (const auto& [bearer, pool] : pools_) {
    for (PooledClient& client : pool->clients) client.set_known_frontends(spread_, now);
  }
}

// The step comes after the requests that are ready now, so those share datagrams.
void Upstream::wake() {
  if (!std::exchange(step_is_posted_, true)) loop_.post([this] { step(); });
}

// To the loop, our socket is one of thousands that are ready. If answers waited for its turn, every
// connection would have a call open by then, and a handshake would take several such rounds.
void Upstream::step() {
  if (net::now() >= read_at_ + kLongestUnread) receive();
  const Instant now = net::now();
  schedule_.run(now);
  step_is_posted_ = false;
  if (schedule_.next() >= alarm_at_) return;
  alarm_at_ = schedule_.next();
  loop_.set_alarm(alarm_at_ - net::now(), [this] {
    alarm_at_ = kNever;
    receive();  // After a pause, answers may be waiting that would stop a timeout.
  });
}

// The latest pool stays, since only a connected client hears of new frontends.
void Upstream::forget_unused_pools(Instant now) {
  Instant latest = Instant::min();
  for (const auto& [bearer, pool] : pools_) {
    if (pool->clients.front().is_connected()) latest = std::max(latest, pool->used_at);
  }
  const Instant oldest_kept = std::min(latest, now - kPoolLasts);
  absl::erase_if(pools_, [&](const auto& entry) {
    const Pool& pool = *entry.second;
    return entry.second.use_count() == 1 &&
           (!pool.clients.front().is_connected() || pool.used_at < oldest_kept);
  });
  for (const auto& [bearer, pool] : pools_) pool->kept.forget_unused(now);
  review_frontends(now);
  sweeper_.set(now + kPoolSweepInterval);
}

// One client with a route keeps the whole process informed, so the names are then seldom looked up.
void Upstream::review_frontends(Instant now) {
  spread_frontends(now);
  const bool is_silent = shared_.unanswered_since < now - kPoolSweepInterval;
  const auto has_route = [](const auto& entry) {
    return entry.second->clients.front().connection().frontends().has_route();
  };
  socket_.note_route(!is_silent && std::ranges::any_of(pools_, has_route), now);
  if (shared_.unanswered_since > now - kSilenceIsReportedAfter || !on_silence_) return;
  if (!std::exchange(has_reported_silence_, true)) on_silence_(socket_.describe());
}

}  // namespace tidelock::gateway
