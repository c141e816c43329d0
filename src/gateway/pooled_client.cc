#include "gateway/pooled_client.h"

#include <algorithm>

#include "client/record_calls.h"
#include "config/endpoints.h"
#include "gateway/responses.h"
#include "net/clock.h"
#include "net/entropy.h"

namespace tidelock::gateway {
namespace {

constexpr std::size_t kIdsKept = 16;  // Each hello has another.
constexpr std::size_t kLargestBatch = 64;
constexpr std::size_t kOverRatePenalty = leases::kMaxInFlight;
constexpr std::size_t kMaxOrphans = 2048;
constexpr Duration kEnrolInterval = 1s;
// Anyone can forge a rejection, so a real frontend gets this long to contradict it.
constexpr Duration kRejectionStandsAfter = 300ms;

// A caller with a new key gets other clients.
client::Settings for_one_key(client::Settings settings) {
  settings.key_may_change = false;
  return settings;
}

}  // namespace

PooledClient::PooledClient(client::Topology topology, const seal::PrincipalKey& key,
                           const client::Settings& settings, SharedSocket& shared,
                           client::Schedule& schedule, http::Party& party)
    : shared_(shared),
      party_(party),
      sealed_(std::move(topology), key, *this, net::system_entropy),
      client_(sealed_.connection(), for_one_key(settings)),
      due_(schedule, [this](Instant now) { advance(now); }) {}

PooledClient::~PooledClient() {
  for (const std::uint64_t id : ids_) shared_.owners.erase(id);
}

void PooledClient::write(leases::Operation operation, Instant now, client::ReplyHandler on_reply) {
  // The client keeps a bare release until it has an answer, however many pile up. It gives up a
  // relayed one in time, as it does any other write.
  const auto* release = std::get_if<leases::Release>(&operation);
  if (release != nullptr && orphans_ >= kMaxOrphans) operation = leases::Relay{*release};
  on_reply = counted(now, std::move(on_reply), client::continues_a_call(operation));
  client_.write(std::move(operation), now, std::move(on_reply));
}

void PooledClient::read(leases::Request request, Instant now, client::ReplyHandler on_reply) {
  on_reply = counted(now, std::move(on_reply), client::continues_a_call(request));
  client_.read(std::move(request), now, std::move(on_reply));
}

void PooledClient::list(const leases::List& list, Instant now, client::ReplyHandler on_reply) {
  ranges_.list(list, now, counted(now, std::move(on_reply)));
}

void PooledClient::next(leases::ReadRange range, const client::RangeReader::Timeout& timeout,
                        Instant now, client::ReplyHandler on_reply) {
  ranges_.next(std::move(range), timeout, now, std::move(on_reply));
  due_.set(now);
}

client::ReplyHandler PooledClient::counted(Instant now, client::ReplyHandler on_reply,
                                           bool continues) {
  ++awaited_;
  later_parts_ += continues ? 1 : 0;
  if (unsent_++ == 0) due_.set(now);
  return [this, continues, on_reply = std::move(on_reply)](const client::Reply& reply) {
    --awaited_;
    later_parts_ -= continues ? 1 : 0;
    if (reply.outcome == client::Outcome::kUnknown) ++orphans_;
    on_reply(reply);
  };
}

void PooledClient::enrol(Instant now) {
  if (now < enrol_again_at_) return;
  enrol_again_at_ = now + kEnrolInterval;
  client_.enrol(now);
  due_.set(now);
}

std::size_t PooledClient::rank(Instant now) const {
  const std::size_t calls = awaited_ + orphans_;
  if (sealed_.connection().is_over_rate(now)) return kOverRatePenalty + calls;
  const bool has_open_batch = unsent_ > 0 && unsent_ == calls && unsent_ < kLargestBatch;
  return has_open_batch ? 0 : kIdleRank + calls;
}

bool PooledClient::receive(const nopaxos::Endpoint& from, ByteView datagram, Instant now) {
  const bool has_messages = sealed_.receive(from, datagram, now);
  shared_.socket.share_news(connection().frontends());
  if (is_connected()) party_.leave_group();
  due_.set(now);
  return has_messages;
}

void PooledClient::set_known_frontends(client::KnownFrontends known, Instant now) {
  connection().set_known_frontends(std::move(known));
  due_.set(now);
}

void PooledClient::send(const nopaxos::Endpoint& to, ByteView datagram) {
  const std::uint64_t id = seal::peek_prefix(datagram)->id;
  if (shared_.owners.emplace(id, this).second) ids_.push_back(id);
  if (ids_.size() > kIdsKept) {
    shared_.owners.erase(ids_.front());
    ids_.pop_front();
  }
  if (shared_.unanswered_since == kNever) shared_.unanswered_since = net::now();
  const net::Address address = config::address_of(to);
  if (!connection().frontends().has_route()) {
    shared_.socket.seek_working_port(address, sealed_.channel(), net::now());
  }
  shared_.socket.send(address, datagram);
}

void PooledClient::advance(Instant now) {
  const bool is_rejected = sealed_.channel().complaint() && !client_.idle();
  give_up_at_ = is_rejected ? std::min(give_up_at_, now + kRejectionStandsAfter) : kNever;
  if (now >= give_up_at_) {
    give_up_at_ = kNever;
    client_.abandon(now);
  }
  due_.set(std::min(sealed_.advance(now), give_up_at_));
  unsent_ = 0;
  if (client_.idle()) orphans_ = 0;
}

Refusal PooledClient::explain(const client::Reply& reply) const {
  Refusal refusal{kUnavailable, "the cluster did not answer in time"};
  if (const auto* failed = reply.result ? std::get_if<leases::Failed>(&*reply.result) : nullptr) {
    refusal = refusal_for(*failed);
  } else if (reply.met_full_queue) {
    refusal.message = "too many of this key's requests are waiting for the cluster";
  } else if (const auto& complaint = sealed_.channel().complaint()) {
    refusal = {complaint->why == seal::Drop::kOtherVersion ? kUnavailable : kUnauthenticated,
               complaint->explain()};
  } else if (sealed_.connection().is_over_rate(reply.ended)) {
    refusal.message = "this key's principal is over its rate of calls; see `tidelock principals`";
  }
  // Without a welcome, no call has left the gateway.
  const bool never_ran =
      reply.outcome == client::Outcome::kNotExecuted || (reply.abandoned && !is_connected());
  refusal.outcome = never_ran ? Outcome::kNotExecuted : Outcome::kUnknown;
  return refusal;
}

}  // namespace tidelock::gateway
