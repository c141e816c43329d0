#include "sim/workload.h"

namespace tidelock::sim {
namespace {

constexpr std::size_t kMaxOpenCalls = 6;

}  // namespace

Workload::Workload(Cluster& cluster) : world_(cluster.world()), random_(world_.random) {
  for (std::size_t i = 0; i < world_.plan.clients; ++i) {
    clients_.push_back(&cluster.add_client({
        .retry_for = random_.one_of<Duration>({30ms, 300ms, 5s}),
        .resolve_for = random_.one_of<Duration>({100ms, 5s}),
    }));
    if (i % 2 == 1) clients_.back()->hear_notices();
    think(*clients_.back());
  }
  clients_.back()->use_key(leases::kOperator);
  onlookers_.emplace_back(world_, *clients_.front(),
                          leases::Watch{random_.one_of<Bytes>({"", "n0"})});
  onlookers_.emplace_back(world_, *clients_.back(), leases::Get{"n0"});
  subscriber_.emplace(world_, *clients_.back(), random_.one_of<Bytes>({"", "n", "n0"}));
  for (std::size_t i = 0; i < world_.plan.ballast; ++i) {
    const leases::Terms terms{.ttl = 1h, .value = Bytes(leases::kMaxValue, 'v')};
    clients_.front()->write(leases::Acquire{fmt::format("ballast/{}", i), {}, terms});
  }
}

void Workload::stop() {
  stopped_ = true;
  for (Onlooker& onlooker : onlookers_) onlooker.stop();
  subscriber_->stop();
  for (ClientHost* client : clients_) {
    client->holdings().clear();
    client->stop_waiting();
  }
}

bool Workload::all_calls_ended() const {
  return std::ranges::all_of(clients_,
                             [](ClientHost* client) { return client->open_calls() == 0; });
}

void Workload::think(ClientHost& client) {
  world_.timeline.after(random_.between(0s, world_.plan.think_time), [this, &client] {
    if (stopped_) return;
    if (!client.paused() && client.open_calls() < kMaxOpenCalls) act(client);
    think(client);
  });
}

void Workload::act(ClientHost& client) {
  if (records_ && random_.chance(0.12)) return records_->act(client, any_wish().condition);
  if (random_.chance(0.06)) return gang_up(client);
  if (random_.chance(0.12)) {
    return random_.chance(0.6) ? pass_on(client) : schedule(client);
  }
  const std::uint64_t roll = random_.below(100);
  if (roll < 35 && !client.holdings().empty()) return use_holding(client);
  if (roll < 45 && !handovers_.empty()) return redeem_ticket(client);
  if (roll < 60) return read(client);

  const Bytes name = any_name();
  if (roll < 62) {
    ClientHost& admin = *clients_.back();  // Anyone else is denied.
    (admin.paused() ? client : admin)
        .write(random_.chance(0.8) ? leases::Operation(leases::Revoke{name})
                                   : leases::ClearWaitQueue{name});
  } else if (roll < 65) {
    campaign(client);
  } else if (roll < 72) {
    client.acquire_all({name, name + "/beside"}, any_wish());
  } else if (roll < 76 && world_.plan.ballast == 0) {  // Those count on their snapshots' size.
    client.acquire_some({name, name + "/beside", name + "/spare"}, 1 + roll % 2, any_wish());
  } else {
    client.acquire(name, any_wish());
  }
}

void Workload::use_holding(ClientHost& client) {
  ClientHost::Holdings& holdings = client.holdings();
  const auto chosen = holdings.begin() + random_.below(holdings.size());
  client::Holding& holding = **chosen;
  const std::uint64_t roll = random_.below(10);
  if (roll < 3) {
    client.renew(holding, random_.one_of<leases::Millis>({0ms, 100ms, 700ms}));
    return;
  }
  if (roll < 7) {
    client.release(holding);
  } else if (roll < 8) {
    const leases::Secret secret{random_.bits()};
    handovers_.push_back({client.transfer(holding, secret), secret, holding.validity()});
  }
  holdings.erase(chosen);  // If it did neither, it believes to the end.
}

void Workload::redeem_ticket(ClientHost& client) {
  const auto chosen = handovers_.begin() + random_.below(handovers_.size());
  if (const auto* transferred = chosen->transfer->as<leases::Transferred>()) {
    client.redeem({transferred->ticket, chosen->secret}, chosen->validity, any_wish().ttl);
  }
  if (random_.chance(0.7)) handovers_.erase(chosen);  // Otherwise another may try it too.
}

// A handle is adopted whether its holder has handed it off, has died, or still believes.
void Workload::pass_on(ClientHost& client) {
  if (!saved_.empty()) {
    client.adopt(saved_.back(), any_wish());
    if (random_.chance(0.8)) saved_.pop_back();  // Otherwise another tries it too.
  } else if (!client.holdings().empty() && random_.chance(0.6)) {
    saved_.push_back(client.holdings().back()->handle());
    client.hand_off(*client.holdings().back());
    client.holdings().pop_back();
  } else if (const client::Holding* holding = any_holding()) {
    client.adopt(holding->handle(), any_wish());
  }
}

// Any lease may get a gang, which then meets whatever the rest of the workload does to that lease.
// Each name has its own gang, so a redeemer finds the one that it was given.
void Workload::gang_up(ClientHost& client) {
  const auto member = [](std::size_t index) { return fmt::format("{}{}", kMemberPrefix, index); };
  if (client.holdings().empty()) {
    if (random_.chance(0.3)) client.acquire(member(random_.below(4)), any_wish());
    return;
  }
  const client::Holding& lease = *client.holdings().back();
  const Bytes& name = lease.validity().name;
  if (name.empty() || name.starts_with(kMemberPrefix)) return;
  const std::size_t first = name.back() % 3;
  std::vector<Bytes> names(first == 2 ? leases::kMaxPartNames + 6 : 2);
  for (std::size_t i = 0; i < names.size(); ++i) names[i] = member(first + i);
  client.acquire_gang(lease, std::move(names), any_wish());
}

void Workload::schedule(ClientHost& client) {
  ClientHost& admin = clients_.back()->paused() ? client : *clients_.back();
  const client::Holding* holding = any_holding();
  const Bytes name = holding != nullptr ? holding->validity().name : any_name();
  if (name.starts_with(kMemberPrefix)) return;
  const std::uint64_t roll = random_.below(10);
  if (roll < 3 && holding != nullptr) {
    client.write(leases::SetValue{holding->handle(), any_wish().value});
  } else if (roll == 3) {
    admin.write(leases::Cordon{name, Bytes(random_.below(3), 'r')});
    world_.timeline.after(random_.between(0s, 200ms), [this, name] {
      if (!stopped_ && !clients_.back()->paused()) clients_.back()->write(leases::Uncordon{name});
    });
  } else if (roll < 6) {
    admin.write(leases::Uncordon{any_name()});
  } else if (admin.open_calls() < kMaxOpenCalls) {
    Wish wish = any_wish();
    wish.wait += 100ms;
    const bool chooses = holding != nullptr && random_.chance(0.5);
    admin.preempt(name, chooses ? std::optional(holding->validity().token) : std::nullopt, wish);
  }
}

const client::Holding* Workload::any_holding() {
  const ClientHost::Holdings& holdings = clients_[random_.below(clients_.size())]->holdings();
  return holdings.empty() ? nullptr : holdings.back().get();
}

// The winner resigns, or is cut off, like any other holder.
void Workload::campaign(ClientHost& client) {
  world_.probes.hit("campaign won", std::erase_if(campaigns_, std::mem_fn(&Call::granted)));
  campaigns_.push_back(
      client.acquire("n0", {.ttl = 250ms, .wait = client::kForever, .auto_renew = true}));
}

void Workload::read(ClientHost& client) {
  const Bytes name = any_name();
  if (!client.holdings().empty() && random_.chance(0.3)) {
    const client::LocalValidity& validity = client.holdings().front()->validity();
    client.read(leases::Validate{validity.name, validity.token});
  } else if (random_.chance(0.3)) {
    watch_from_anywhere(client);
  } else {
    client.read(random_.one_of<leases::Request>({leases::Get{name}, leases::List{"n"}}));
  }
}

// Some revisions have been forgotten, and some are yet to come.
void Workload::watch_from_anywhere(ClientHost& client) {
  const std::uint64_t changes = random_.below(random_.one_of({10, 100, 1000}));
  leases::Revision after;  // Zero stands for the beginning.
  if (changes != 0) after = onlookers_.front().first_revision() + changes;
  const leases::Watch watch{random_.one_of<Bytes>({"", "n", any_name()}), after};
  world_.invariants.allow_made_up(watch);
  client.read(watch);
}

Bytes Workload::any_name() { return fmt::format("n{}", random_.below(world_.plan.names)); }

Wish Workload::any_wish() {
  std::optional<leases::Condition> condition;
  if (random_.chance(0.08)) {
    if (const client::Holding* holding = any_holding()) {
      condition = leases::Condition{holding->validity().name, holding->validity().token};
    }
  }
  return {.ttl = random_.one_of<leases::Millis>({100ms, 100ms, 250ms, 800ms}),
          .wait = random_.one_of<leases::Millis>({0ms, 0ms, 200ms, 600ms}),
          .limit = random_.one_of<std::uint16_t>({1, 1, 1, 1, 2, leases::kShared}),
          .auto_renew = random_.chance(0.3),
          .value = Bytes(random_.one_of<std::size_t>({0, 8, leases::kMaxValue}), 'v'),
          .condition = condition};
}

}  // namespace tidelock::sim
