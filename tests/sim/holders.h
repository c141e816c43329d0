// Holders and waiters, for stories about P7 and P8.
#pragma once

#include "sim/story.h"

namespace tidelock::sim {

// Clients that each hold one lease, and renew it automatically.
class Holders {
 public:
  Holders(Cluster& cluster, int count, leases::Millis ttl = 3s) {
    for (int i = 0; i < count; ++i) {
      clients_.push_back(&cluster.add_client({.retry_for = 1h}));
      calls_.push_back(
          clients_.back()->acquire(fmt::format("job/{}", i), {.ttl = ttl, .auto_renew = true}));
      cluster.run_for(Duration(ttl) / 3 / count);
    }
    cluster.run_for(ttl);  // By now each follows its route.
  }

  [[nodiscard]] client::Standing worst_standing() const {
    EXPECT_TRUE(std::ranges::all_of(calls_, &Call::granted));
    return std::ranges::max(calls_, {}, &Call::worst_standing)->worst_standing;
  }
  [[nodiscard]] std::vector<Address> frontends() const {
    std::vector<Address> all;
    for (const ClientHost* client : clients_) all.push_back(client->frontend());
    return all;
  }
  [[nodiscard]] std::size_t at(const Server& server) const {
    return std::ranges::count(frontends(), server.address());
  }
  [[nodiscard]] ClientHost& one_at(const Server& server) const {
    return *clients_.at(std::ranges::find(clients_, server.address(), &ClientHost::frontend) -
                        clients_.begin());
  }
  [[nodiscard]] std::uint64_t calls_begun() const {
    std::uint64_t calls = 0;
    for (const ClientHost* client : clients_) calls += client->calls_begun();
    return calls;
  }
  [[nodiscard]] std::uint64_t extra_datagrams() const {
    std::uint64_t extra = 0;
    for (const ClientHost* client : clients_) {
      extra += client->datagrams_sent() - std::min(client->calls_begun(), client->datagrams_sent());
    }
    return extra;
  }

 private:
  std::vector<ClientHost*> clients_;
  std::vector<CallPtr> calls_;
};

// One client that holds many leases of 3 s. Plain renewals ask the most of the service.
class Keeper {
 public:
  enum Renewals { kPlain, kKeepAlives };

  Keeper(Cluster& cluster, int leases, nopaxos::Credential key = kDefaultCredential,
         Renewals renewals = kPlain)
      : client_(cluster.add_client({.retry_for = 1h})) {
    if (renewals == kPlain) client_.renew_by_hand();
    client_.use_key(key);
    for (int i = 0; i < leases; ++i, cluster.run_for(Duration(1s) / leases)) {
      calls_.push_back(client_.acquire(fmt::format("kept/{}/{}", client_.address().index, i),
                                       {.ttl = 3s, .auto_renew = true}));
    }
    cluster.run_for(2s);
    EXPECT_TRUE(std::ranges::all_of(calls_, &Call::granted));
    EXPECT_EQ(worst_standing(), client::Standing::kHeld);
  }

  [[nodiscard]] ClientHost& host() const { return client_; }
  [[nodiscard]] client::Standing worst_standing() const {
    return std::ranges::max(calls_, {}, &Call::worst_standing)->worst_standing;
  }

 private:
  ClientHost& client_;
  std::vector<CallPtr> calls_;
};

// How late a waiter that is being heard gets a dead holder's lease in any trouble, at the default
// rival's time, besides four of its round trips.
inline constexpr Duration kLateInTrouble = 5s;

// A holder takes a lease and dies, and a live waiter is behind it.
class Handover {
 public:
  explicit Handover(Cluster& cluster, leases::Millis ttl = 3s) : cluster_(cluster) {
    const CallPtr held = cluster.add_client({.retry_for = 1h}).acquire("orphan", {.ttl = ttl});
    EXPECT_TRUE(cluster.await(held)->granted());
    deadline_ = cluster.world().now() + ttl;
    waiting_ = cluster.add_client({.retry_for = 1h}).acquire("orphan", {.wait = 1h});
  }

  // Runs until the waiter holds, or is that late.
  [[nodiscard]] bool is_done_within(Duration late) const {
    while (!waiting_->granted() && cluster_.world().now() < deadline_ + late) cluster_.run_for(1ms);
    return waiting_->granted();
  }

 private:
  Cluster& cluster_;
  TrueTime deadline_;
  CallPtr waiting_;
};

// Gives the key of a new principal that may hold any name.
inline nopaxos::Credential add_principal(Cluster& cluster, const leases::Quota& quota) {
  ClientHost& admin = cluster.add_client();
  admin.use_key(leases::kOperator);
  const leases::Policy policy{.permits = {{leases::Right::kHold}}, .quota = quota};
  return cluster.await(admin.write(leases::Administer{"runners", leases::Administer::Add{policy}}))
      ->as<leases::Principal>()
      ->credential;
}

inline std::vector<Address> addresses_of_proxies(Cluster& cluster) {
  std::vector<Address> addresses;
  for (const ProxyHost& proxy : cluster.proxies()) addresses.push_back(proxy.address());
  return addresses;
}

}  // namespace tidelock::sim
