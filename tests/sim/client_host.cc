#include "sim/client_host.h"

#include <list>

#include "sim/world.h"
#include "support/hand_renewals.h"

namespace tidelock::sim {
namespace {

leases::Terms terms_of(const Wish& wish) { return {wish.ttl, wish.limit, wish.value}; }

client::Topology topology_of(const Plan& plan) {
  client::Topology topology;
  for (std::uint8_t i = 0; i < plan.proxies; ++i) {
    topology.frontends.proxies.push_back(Address::of(nopaxos::proxy_node(i)).endpoint());
  }
  for (std::uint8_t i = 0; i < plan.sequencers; ++i) {
    topology.frontends.sequencers.push_back(Address::of(nopaxos::sequencer_node(i)).endpoint());
  }
  return topology;
}

}  // namespace

struct ClientHost::Running {
  Running(ClientHost& host, World& world)
      : id{world.random.bits(), world.random.bits()},
        connection(topology_of(world.plan), host, world.random.entropy(), &host),
        client(connection, host.settings_) {}

  nopaxos::ConnectionId id;
  client::Connection connection;
  client::Client client;
  client::Acquirer acquirer{client};
  client::Watcher watcher{client};
  client::RangeReader ranges{client};
  support::HandRenewals hand_renewals{connection};
  std::shared_ptr<client::Mirror> mirror;
  Bytes mirrored;
  leases::Revision judged;
  std::map<leases::Token, std::pair<client::LocalValidity, std::vector<client::LocalValidity>>>
      gangs;
  std::list<client::Timer> timers;
  bool has_stopped_waiting = false;
  Holdings holdings;
  std::size_t open_calls = 0;
};

ClientHost::ClientHost(World& world, std::uint16_t index, const client::Settings& settings)
    : Process(world, {Address::Kind::kClient, index}), settings_(settings) {
  restart();
}

ClientHost::~ClientHost() = default;

void ClientHost::restart() {
  world_.trace("started", address());
  exited();
  running_ = std::make_unique<Running>(*this, world_);
}

CallPtr ClientHost::acquire(Bytes name, const Wish& wish) {
  const auto call = open_call();
  running_->acquirer.acquire(std::move(name), terms_of(wish), wish.wait, now(),
                             claim_for(call, wish));
  return call;
}

CallPtr ClientHost::acquire_all(std::vector<Bytes> names, const Wish& wish) {
  const auto call = open_call();
  running_->acquirer.acquire_all(std::move(names), terms_of(wish), now(), claim_for(call, wish));
  return call;
}

CallPtr ClientHost::acquire_some(std::vector<Bytes> names, std::size_t count, const Wish& wish) {
  const auto call = open_call();
  running_->acquirer.acquire_some(
      {{std::move(names)}, std::vector<leases::Secret>(count), terms_of(wish)}, now(),
      claim_for(call, wish));
  return call;
}

CallPtr ClientHost::redeem(leases::Handle ticket, const client::LocalValidity& former,
                           leases::Millis ttl) {
  const auto call = open_call();
  call->redeems = true;
  running_->acquirer.redeem(ticket, former.name, {ttl, former.limit}, now(), claim_for(call, {}));
  return call;
}

CallPtr ClientHost::preempt(Bytes name, std::optional<leases::Token> victim, const Wish& wish) {
  const auto call = open_call();
  running_->acquirer.preempt(std::move(name), victim, terms_of(wish), wish.wait, now(),
                             claim_for(call, wish));
  return call;
}

CallPtr ClientHost::adopt(leases::Handle saved, const Wish& wish) {
  const auto call = open_call();
  running_->acquirer.adopt(saved, now(), claim_for(call, wish));
  return call;
}

CallPtr ClientHost::acquire_gang(const client::Holding& lease, std::vector<Bytes> names,
                                 const Wish& wish) {
  const auto call = open_call();
  client::GangRequest request{lease.handle(), {}, wish.wait, wish.condition};
  require(!plan_gang(std::move(names), request.plan), "a gang's names are valid");
  client::LocalValidity& validity = running_->gangs[lease.validity().token].first =
      lease.validity();
  // A borrowed lease is believed in by its holder, and by that one's clock.
  const auto is_it = [&](const auto& own) { return own.get() == &lease; };
  if (std::ranges::none_of(holdings(), is_it)) validity.until = {};
  std::make_shared<client::GangCall>(running_->client, gang_port(call))
      ->acquire(std::move(request), now());
  return call;
}

void ClientHost::run_at(Instant when, client::Timer::Action action) {
  running_->timers.emplace_back(running_->connection.schedule(), std::move(action)).set(when);
}

client::GangCall::Port ClientHost::gang_port(const std::shared_ptr<Call>& call) {
  const auto on_list = [this, call](client::GangList list) {
    auto& [lease, members] = running_->gangs.at(list.lease);
    members.assign(list.members.size(), lease);
    for (std::size_t i = 0; i < members.size(); ++i) {
      members[i].name = list.members[i];
      members[i].token = list.tokens.at(i);
      require(members[i].token > list.lease, "a gang is granted whole", list.members[i]);
    }
    on_validity(client::LocalValidity(lease), now());
    world_.probes.hit("gang granted");
    call->gang = std::move(list);
    ends(call)({.outcome = client::Outcome::kDone, .result = leases::GangState{}});
  };
  return {.write = std::bind_front(&client::Client::write, &running_->client),
          .read = std::bind_front(&client::Client::read, &running_->client),
          .at = std::bind_front(&ClientHost::run_at, this),
          .is_unwanted = [this] { return running_->has_stopped_waiting; },
          .on_list = on_list,
          .on_failure =
              [this, call](const client::Reply& reply) {
                ends(call)({reply.outcome, reply.result});
              }};
}

client::RecordPort ClientHost::record_port() {
  return {.write = std::bind_front(&client::Client::write, &running_->client),
          .read = std::bind_front(&client::Client::read, &running_->client),
          .at = std::bind_front(&ClientHost::run_at, this),
          .is_unwanted = [this] { return running_->has_stopped_waiting; },
          .retry_for = settings_.retry_for};
}

client::ListHandler ClientHost::ends_list(client::ListHandler on_list) {
  return [end = ends(open_call()), on_list = std::move(on_list)](client::RecordList list,
                                                                 const client::Reply* failure) {
    end(failure != nullptr ? *failure
                           : client::Reply{client::Outcome::kDone, leases::RecordSlice{}});
    on_list(std::move(list), failure);
  };
}

CallPtr ClientHost::commit(client::CommitRequest request) {
  const auto call = open_call();
  client::commit(record_port(), std::move(request), now(), ends(call));
  return call;
}

CallPtr ClientHost::grant_anchor(const Bytes& space, leases::AnchorId id, leases::Millis ttl) {
  const auto call = open_call();
  client::grant_anchor(record_port(), space, id, ttl, now(), ends(call));
  return call;
}

CallPtr ClientHost::revoke_anchor(const Bytes& space, leases::AnchorId id) {
  const auto call = open_call();
  client::revoke_anchor(record_port(), space, id, now(), ends(call));
  return call;
}

// Gives `end` the answer of a call of several requests, as if it were one reply.
static auto as_one_reply(client::ReplyHandler end) {
  return [end = std::move(end)](auto answer, const client::Reply* failure) {
    end(failure != nullptr ? *failure : client::Reply{client::Outcome::kDone, std::move(answer)});
  };
}

CallPtr ClientHost::renew_anchors(const Bytes& space, std::span<const leases::AnchorId> ids) {
  const auto call = open_call();
  client::renew_anchors(record_port(), space, ids, now(), as_one_reply(ends(call)));
  return call;
}

CallPtr ClientHost::list_anchors(const Bytes& space, leases::AnchorId id) {
  const auto call = open_call();
  client::list_anchors(record_port(), space, id, now(), as_one_reply(ends(call)));
  return call;
}

void ClientHost::list_records(const client::RecordQuery& query, std::uint32_t limit,
                              client::ListHandler on_list) {
  client::list_records(record_port(), query, limit, now(), ends_list(std::move(on_list)));
}

void ClientHost::await_record_changes(const client::RecordQuery& query, Duration wait,
                                      client::ListHandler on_list) {
  client::await_record_changes(record_port(), query, 20ms, now() + wait, now(),
                               ends_list(std::move(on_list)));
}

CallPtr ClientHost::hand_off(client::Holding& holding) {
  const auto call = open_call();
  holding.hand_off(now(), ends(call));
  return call;
}

CallPtr ClientHost::renew(client::Holding& holding, leases::Millis ttl) {
  const auto call = open_call();
  holding.renew(now(), ends(call), ttl);
  return call;
}

CallPtr ClientHost::release(client::Holding& holding) {
  const auto call = open_call();
  holding.release(now(), ends(call));
  return call;
}

CallPtr ClientHost::transfer(client::Holding& holding, leases::Secret ticket_secret) {
  const auto call = open_call();
  holding.transfer(ticket_secret, now(), ends(call));
  return call;
}

CallPtr ClientHost::write(leases::Operation operation) {
  const auto call = open_call();
  running_->client.write(std::move(operation), now(), ends(call));
  return call;
}

CallPtr ClientHost::read(leases::Request request) {
  const auto call = open_call();
  running_->client.read(std::move(request), now(), ends(call));
  return call;
}

CallPtr ClientHost::next(const std::shared_ptr<client::Bookmark>& bookmark, Duration wait) {
  const auto call = open_call();
  running_->watcher.next(bookmark, now() + wait, ends(call));
  return call;
}

CallPtr ClientHost::next(leases::ReadRange& range, Duration wait) {
  const auto call = open_call();
  running_->ranges.next(range, {.until = now() + wait, .interval = 30ms}, now(),
                        [this, &range, end = ends(call)](const client::Reply& reply) {
                          if (const auto* piece = reply.as<leases::Piece>()) {
                            world_.invariants.on_changes(range, *piece);
                            range.after = piece->through;
                          }
                          end(reply);
                        });
  return call;
}

CallPtr ClientHost::list(const leases::List& list) {
  const auto call = open_call();
  running_->ranges.list(list, now(), ends(call));
  return call;
}

CallPtr ClientHost::scan(Bytes prefix, Bytes after) {
  const auto call = open_call();
  running_->ranges.next({leases::Subject::kNames, std::move(prefix), std::move(after)}, {}, now(),
                        ends(call));
  return call;
}

CallPtr ClientHost::next_holders(Bytes prefix, Bytes after, leases::Revision not_before) {
  const auto call = open_call();
  running_->ranges.next({leases::Subject::kHolders, std::move(prefix), std::move(after)},
                        {.not_before = not_before}, now(), ends(call));
  return call;
}

CallPtr ClientHost::start_mirror(Bytes prefix) {
  const auto call = std::make_shared<Call>();
  running_->mirror = std::make_shared<client::Mirror>(running_->client, running_->ranges, prefix);
  running_->mirrored = std::move(prefix);
  running_->judged = {};
  running_->mirror->start(now(), [call](const client::Reply* failure) {
    call->reply = failure != nullptr ? *failure : client::Reply{};
  });
  wake();
  return call;
}

void ClientHost::drop_mirror() { running_->mirror.reset(); }

const client::Mirror* ClientHost::mirror() const { return running_->mirror.get(); }

void ClientHost::stop_waiting() {
  running_->has_stopped_waiting = true;
  running_->ranges.stop_waiting(now());
  running_->acquirer.stop_waiting(now());
  running_->watcher.stop_waiting(now());
  wake();
}

ClientHost::Holdings& ClientHost::holdings() { return running_->holdings; }

std::size_t ClientHost::open_calls() const { return running_->open_calls; }

Address ClientHost::frontend() const {
  return Address::at(running_->connection.frontends().current());
}

std::shared_ptr<Call> ClientHost::open_call() {
  ++running_->open_calls;
  wake();
  return std::make_shared<Call>();
}

client::ReplyHandler ClientHost::ends(const std::shared_ptr<Call>& call) {
  return [this, call](const client::Reply& reply) {
    require(!call->ended(), "a call ends once");
    world_.invariants.on_reply(reply, call->redeems && call->too_late);
    call->reply = reply;
    --running_->open_calls;
    if (call->on_end) call->on_end(*call);
  };
}

client::Claim ClientHost::claim_for(const std::shared_ptr<Call>& call, const Wish& wish) {
  const auto on_change = [this, call, last = client::Standing::kHeld](
                             client::Holding&, client::Standing standing, Instant) mutable {
    call->worst_standing = std::max(call->worst_standing, standing);
    if (std::exchange(last, standing) == client::Standing::kLapsed &&
        standing < client::Standing::kLapsed) {
      world_.probes.hit("lapsed lease renewed");
    }
  };
  const auto on_renewal = [this, call](const client::Holding& holding, Instant, Instant) {
    ++traffic_->automatic_renewals;
    return [call, until = holding.validity().until](const client::Reply& reply) {
      call->least_margin = std::min(call->least_margin, until - reply.ended);
    };
  };
  const bool by_hand = wish.auto_renew && renews_by_hand_;
  const auto on_end = [this, call, by_hand, on_renewal,
                       ttl = wish.ttl](client::Acquired&& acquired) {
    call->too_late = acquired.ending == client::Acquired::Ending::kTooLate;
    if (call->too_late) world_.probes.hit("granted too late");
    for (const auto& holding : acquired.holdings) {
      call->holdings.push_back(holding);
      holdings().push_back(holding);
      if (by_hand) running_->hand_renewals.keep(holding, ttl, on_renewal, acquired.reply.ended);
    }
    ends(call)(acquired.reply);
  };
  const auto on_queued = [call](const client::Reply&) {
    if (call->on_queued) call->on_queued();
  };
  return {.upkeep = {wish.auto_renew && !by_hand, on_change, on_renewal, hears_notices_},
          .on_end = on_end,
          .on_queued = on_queued,
          .condition = wish.condition};
}

void ClientHost::receive(const Packet& packet, Instant now) {
  ++traffic_->received;
  if (packet.connection != running_->id) return;
  running_->connection.receive(*packet.bytes, now, packet.from.endpoint());
}

Instant ClientHost::advance(Instant now) {
  const Instant next = running_->connection.advance(now);
  if (mirror() != nullptr && mirror()->revision() != running_->judged) {
    require(mirror()->revision() > std::exchange(running_->judged, mirror()->revision()) ||
                world_.invariants.history_excused(),
            "a mirror never goes back");
    world_.invariants.on_mirror(running_->mirrored, *mirror());
  }
  return next;
}

void ClientHost::send(const nopaxos::Endpoint& to, ByteView datagram) {
  ++traffic_->sent;
  traffic_->moves += std::exchange(last_frontend_, Address::at(to)) != Address::at(to);
  world_.network.send({address(), Address::at(to), std::make_shared<const Bytes>(datagram),
                       running_->id, credential_, !running_->connection.has_urgent_calls()});
}

void ClientHost::on_call(nopaxos::CallId call, const leases::Request& request, Instant) {
  ++calls_begun_;
  world_.trace("called", address(), call, request);
  world_.invariants.on_call(running_->id, call);
}

void ClientHost::on_answer(nopaxos::CallId call, const leases::Result& result,
                           const nopaxos::Certificate& certificate, Instant) {
  world_.trace("accepted", address(), call, result);
  world_.invariants.on_answer(running_->id, call, result, certificate.slot);
}

void ClientHost::on_validity(const client::LocalValidity& validity, Instant now) {
  const TrueTime until = validity.until <= now ? world_.now() : clock().reaches(validity.until);
  world_.trace("believes", address(), validity.name, validity.token, until);
  world_.invariants.on_validity(validity, until, running_->id);
  const auto gang = running_->gangs.find(validity.token);
  if (gang == running_->gangs.end()) return;
  gang->second.first = validity;
  for (const client::LocalValidity& member : gang->second.second) {
    world_.invariants.on_validity(member, until, running_->id);
  }
}

}  // namespace tidelock::sim
