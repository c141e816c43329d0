// Clients, two sequencers with their frontends, and a service, in simulated time.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <list>
#include <map>
#include <random>
#include <set>

#include "client/acquirer.h"
#include "leases/admission/cost.h"
#include "support/known_issue.h"
#include "unit/client/service.h"

namespace tidelock::client {

template <class T>
using Later = std::shared_ptr<std::optional<T>>;

// A standby's frontend passes calls on to the active sequencer, and defers them while there is
// none.
enum class Mode { kActive, kStandby, kOverloaded, kDead };

// Without groups, every keep-alive is refused, as those beyond a client's first two groups can be.
enum class Servers { kUnfinalized, kWithoutGroups, kCurrent };

class World {
 public:
  // One client, on a connection of its own.
  struct User : Link {
    User(World& its_world, const Settings& settings)
        : world(its_world),
          id{world.users_.size()},
          connection(topology(), *this, std::ref(world.random), world.observer),
          client(connection, settings) {}

    void send(const nopaxos::Endpoint& to, ByteView datagram) override {
      ++datagrams;
      for (const nopaxos::Call& call : testing::Calls(datagram).calls) {
        calls[call.priority].insert(call.id);
        const std::optional request = wire::decode<leases::Request>(call.body);
        if (std::holds_alternative<leases::KeepAlive>(*request)) keep_alives.insert(call.id);
      }
      if (mute) return;
      world.carry([this, at = to.port, copy = Bytes(datagram)] { world.arrive(id, at, copy); });
    }

    Later<Reply> write(leases::Operation operation) {
      auto later = std::make_shared<std::optional<Reply>>();
      client.write(std::move(operation), world.now, [later](const Reply& got) { *later = got; });
      return later;
    }
    Later<Reply> get(Bytes name) {
      auto later = std::make_shared<std::optional<Reply>>();
      client.read(leases::Get{std::move(name)}, world.now,
                  [later](const Reply& got) { *later = got; });
      return later;
    }
    Claim claim(const Later<Acquired>& later) {
      return {{auto_renew,
               [this](Holding&, Standing now, Instant) { changes.push_back(now); },
               {},
               hears_notices},
              [later](Acquired&& got) { *later = std::move(got); }};
    }
    Later<Acquired> acquire(Bytes name, leases::Millis ttl, leases::Millis wait = {}) {
      auto later = std::make_shared<std::optional<Acquired>>();
      acquirer.acquire(std::move(name), {ttl}, wait, world.now, claim(later));
      return later;
    }
    std::shared_ptr<Holding> hold(Bytes name, leases::Millis ttl) {
      return world.await(acquire(std::move(name), ttl)).holdings.at(0);
    }

    World& world;
    nopaxos::ConnectionId id;
    Connection connection;
    Client client;
    Acquirer acquirer{client};

    bool mute = false;  // What it sends is lost.
    bool deaf = false;  // What is sent to it is lost.
    bool auto_renew = false;
    bool hears_notices = false;
    std::size_t datagrams = 0;
    nopaxos::ByPriority<std::set<nopaxos::CallId>> calls;  // That it has sent.
    std::set<nopaxos::CallId> keep_alives;                 // Among those.
    std::vector<Standing> changes;
  };

  explicit World(const leases::Limits& limits = {}, Instant first_reading = Instant(1000h),
                 Servers servers = Servers::kCurrent)
      : start(first_reading),
        service(limits, [this](auto to, ByteView datagram) { answer(to, datagram); }) {
    if (servers == Servers::kWithoutGroups) service.room_for_groups = 0;
    if (servers != Servers::kUnfinalized) service.finalize_upgrade();
    tick();
  }
  explicit World(Servers servers, const leases::Limits& limits = {})
      : World(limits, Instant(1000h), servers) {}

  // One that has registered.
  User& user(const Settings& settings = {}) {
    User& user = newcomer(settings);
    user.client.enrol(now);
    run_until([&] { return user.client.identity() != leases::ClientId{}; });
    user.datagrams = 0;
    user.calls = {};
    return user;
  }
  User& newcomer(const Settings& settings = {}) { return users_.emplace_back(*this, settings); }

  void run_until(const std::function<bool()>& done, Instant limit = kNever) {
    const Instant impatient_at = now + 1h;
    while (now < impatient_at) {
      Instant next = limit;
      for (User& user : users_) next = std::min(next, user.connection.advance(now));
      if (done() || now >= limit) return;
      now = std::min(next, events_.begin()->first);
      while (events_.begin()->first == now) events_.extract(events_.begin()).mapped()();
    }
    throw std::runtime_error("it never happened");
  }
  void run_for(Duration time) {
    run_until([] { return false; }, now + time);
  }
  template <class T>
  T await(const Later<T>& later) {
    run_until([&] { return later->has_value(); });
    return **later;
  }

  const Instant start;
  Instant now = start;
  std::mt19937_64 random{1};
  nopaxos::Credential credential{1};  // Of all users.
  testing::Service service;
  std::array<Mode, 2> sequencers{Mode::kActive, Mode::kStandby};
  std::function<Duration()> one_way = [] { return 500us; };
  double loss = 0;
  Duration ordinary_calls_wait{};  // At the frontend, while urgent ones pass.
  std::optional<Bytes> ignored;    // Frontends say nothing of a call that has this in it.
  std::optional<int> rate;       // Calls a second, of all users. Urgent ones have the first claim.
  Observer* observer = nullptr;  // Of the users that come from now on.

 private:
  // A sequencer's port is its index.
  static Topology topology() {
    return {.frontends = {.sequencers = {{{10, 0, 0, 1}, 0}, {{10, 0, 0, 1}, 1}}}};
  }
  [[nodiscard]] bool serving() const { return std::ranges::count(sequencers, Mode::kActive) > 0; }
  [[nodiscard]] Duration clock() const { return now - start; }

  void tick() {
    if (serving()) service.execute(clock());
    events_.emplace(now + 5ms, [this] { tick(); });
  }
  void carry(std::function<void()> arrival) {
    if (!std::bernoulli_distribution(loss)(random)) events_.emplace(now + one_way(), arrival);
  }
  void arrive(nopaxos::ConnectionId from, std::size_t at, ByteView datagram) {
    using enum nopaxos::Deferral::Reason;
    const Mode mode = sequencers.at(at);
    if (mode == Mode::kDead) return;
    const testing::Calls arrived(datagram);
    Bytes to_execute = wire::encode<nopaxos::ToFrontend>(arrived.preamble);
    Bytes deferrals;
    for (const nopaxos::Call& call : arrived.calls) {
      if (ignored && call.body.find(*ignored) != ByteView::npos) continue;
      if (mode == Mode::kOverloaded || !serving() || holds(from, call)) {
        const auto reason = mode == Mode::kOverloaded ? kOverloaded : kInProgress;
        wire::put<nopaxos::ToClient>(deferrals, nopaxos::Deferral{call.id, reason, 50ms});
      } else if (!pays_for(call)) {
        wire::put<nopaxos::ToClient>(deferrals, nopaxos::Deferral{call.id, kOverRate, 50ms});
      } else {
        wire::put<nopaxos::ToFrontend>(to_execute, call);
      }
    }
    if (!deferrals.empty()) answer(from, arrived.advice(service.advised_wait) + deferrals);
    if (serving()) service.execute(clock(), {from, credential}, to_execute);
  }
  // The first copy that arrives after the wait is executed.
  bool holds(nopaxos::ConnectionId from, const nopaxos::Call& call) {
    const std::pair key(from, call.id);
    if (ordinary_calls_wait > 0ns && call.priority == nopaxos::Priority::kOrdinary) {
      held_until_.try_emplace(key, now + ordinary_calls_wait);
    }
    return held_until_.contains(key) && now < held_until_[key];
  }
  bool pays_for(const nopaxos::Call& call) {
    if (!rate) return true;
    const Duration urgent_burst = leases::keeps_only_leases(call.body) ? 3s : 2s;
    const Duration burst = call.priority == nopaxos::Priority::kUrgent ? urgent_burst : 1s;
    if (paid_until_ > now + burst) return false;
    paid_until_ = std::max(paid_until_, now) + Duration(1s) / *rate;
    return true;
  }
  void answer(nopaxos::ConnectionId to, ByteView datagram) {
    User& user = *std::next(users_.begin(), static_cast<int>(to.low));
    if (user.deaf) return;
    carry([this, &user, copy = Bytes(datagram)] { user.connection.receive(copy, now); });
  }

  std::map<std::pair<nopaxos::ConnectionId, nopaxos::CallId>, Instant> held_until_;
  Instant paid_until_ = start;
  std::list<User> users_;
  std::multimap<Instant, std::function<void()>> events_;
};

inline leases::Acquire take(Bytes name) { return {std::move(name), {7}, {1h}}; }

}  // namespace tidelock::client
