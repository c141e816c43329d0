// Clients, two sequencers and a service, in simulated time.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <list>
#include <map>
#include <random>
#include <set>

#include "client/acquirer.h"
#include "leases/urgency.h"
#include "unit/client/service.h"

namespace tidelock::client {

template <class T>
using Later = std::shared_ptr<std::optional<T>>;

enum class Mode { kActive, kStandby, kOverloaded, kDead };

// What keeps the service from answering at once: one queue, in front of the active sequencer.
struct Bottleneck {
  Duration per_datagram{};
  Duration per_call{};
  Duration depth = 1h;  // A datagram that would wait longer is dropped.
  Duration aside{};     // Instead of all that, calls that are not urgent wait this long.
};

class World {
 public:
  // One client, on a connection of its own.
  struct User : Link {
    User(World& its_world, const Settings& settings)
        : world(its_world),
          id{world.users_.size()},
          connection({}, *this, std::ref(world.random), world.observer),
          client(connection, settings) {}

    void send(SequencerIndex to, ByteView datagram) override {
      ++datagrams;
      if (mute) return;
      world.carry([this, to, copy = Bytes(datagram)] { world.arrive(*this, to, copy); });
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
      return {{auto_renew, [this](Holding&, Standing now, Instant) { changes.push_back(now); }},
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
    std::size_t datagrams = 0;
    std::vector<Standing> changes;
  };

  explicit World(const leases::Limits& limits = {})
      : service(limits, [this](auto to, ByteView datagram) { answer(to, active(), datagram); }) {
    tick();
  }

  // One that has registered.
  User& user(const Settings& settings = {}) {
    User& user = newcomer(settings);
    user.client.enrol(now);
    run_until([&] { return user.client.identity() != leases::ClientId{}; });
    user.datagrams = 0;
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

  Instant now{1000h};
  std::mt19937_64 random{1};
  testing::Service service;
  std::array<Mode, 2> sequencers{Mode::kActive, Mode::kStandby};
  std::function<Duration()> one_way = [] { return 500us; };
  double loss = 0;
  Bottleneck bottleneck;
  Observer* observer = nullptr;  // Of the users that come from now on.

 private:
  [[nodiscard]] SequencerIndex active() const { return sequencers[0] == Mode::kActive ? 0 : 1; }
  [[nodiscard]] Duration clock() const { return now.time_since_epoch() - 1000h; }

  void tick() {
    if (sequencers[active()] == Mode::kActive) {
      service.execute(clock());
      for (const auto to : std::exchange(refused_by_standby_.at(active()), {}))
        service.announce(to);
    }
    events_.emplace(now + 5ms, [this] { tick(); });
  }
  void carry(std::function<void()> arrival) {
    if (!std::bernoulli_distribution(loss)(random)) events_.emplace(now + one_way(), arrival);
  }
  void arrive(User& from, SequencerIndex at, ByteView datagram) {
    const Mode mode = sequencers.at(at);
    if (mode == Mode::kDead) return;
    if (mode == Mode::kActive) return serve(from.id, datagram);
    if (mode == Mode::kStandby) refused_by_standby_.at(at).insert(from.id);
    using enum nopaxos::Refusal::Reason;
    wire::decode_each<nopaxos::ToSequencer>(datagram, [&](const nopaxos::ToSequencer& message) {
      const nopaxos::Refusal refusal{std::get<nopaxos::Call>(message).id,
                                     mode == Mode::kStandby ? kStandby : kOverloaded};
      answer(from.id, at, wire::encode<nopaxos::ToClient>(refusal));
    });
  }
  void serve(nopaxos::ConnectionId from, ByteView datagram) {
    if (bottleneck.aside > 0ns) return serve_urgent_first(from, datagram);
    if (busy_until_ > now + bottleneck.depth) return;
    busy_until_ = std::max(busy_until_, now) + bottleneck.per_datagram;
    wire::decode_each<nopaxos::ToSequencer>(datagram,
                                            [&](auto&) { busy_until_ += bottleneck.per_call; });
    const auto execute = [this, from, copy = Bytes(datagram)] {
      service.execute(clock(), {from, {1}}, copy);
    };
    if (busy_until_ == now) return execute();
    events_.emplace(busy_until_, execute);
  }
  void serve_urgent_first(nopaxos::ConnectionId from, ByteView datagram) {
    wire::decode_each<nopaxos::ToSequencer>(datagram, [&](const nopaxos::ToSequencer& message) {
      const bool urgent = leases::is_urgent_encoded(std::get<nopaxos::Call>(message).body);
      events_.emplace(urgent ? now : now + bottleneck.aside,
                      [this, from, call = wire::encode(message)] {
                        service.execute(clock(), {from, {1}}, call);
                      });
    });
  }
  void answer(nopaxos::ConnectionId to, SequencerIndex from, ByteView datagram) {
    User& user = *std::next(users_.begin(), static_cast<int>(to.low));
    if (user.deaf) return;
    carry(
        [this, &user, from, copy = Bytes(datagram)] { user.connection.receive(from, copy, now); });
  }

  std::array<std::set<nopaxos::ConnectionId>, 2> refused_by_standby_;
  Instant busy_until_;
  std::list<User> users_;
  std::multimap<Instant, std::function<void()>> events_;
};

inline leases::Acquire take(Bytes name) { return {std::move(name), {7}, {1h}}; }

}  // namespace tidelock::client
