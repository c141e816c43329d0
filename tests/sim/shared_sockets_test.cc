// What the rules of retries cost and gain on the network of bench/workloads/region.toml. Each test
// prints its figures, which journal/busy-connections.md compares.
#include <cmath>

#include "bench/turns/admission.h"
#include "sim/holders.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

struct RetryFigures {
  [[nodiscard]] Duration latency(double share) {
    std::ranges::sort(latencies);
    return latencies.at(static_cast<std::size_t>(share * (latencies.size() - 1)));
  }
  [[nodiscard]] double for_each_call(std::size_t count) const { return 1.0 * count / offered; }
  void print(std::string_view what) {
    fmt::print(
        "{}: p50 {:.2f}, p99 {:.2f}, p99.9 {:.2f} ms; {:.3f} datagrams and {:.3f} copies a call\n",
        what, latency(0.5) / 1.0ms, latency(0.99) / 1.0ms, latency(0.999) / 1.0ms,
        for_each_call(datagrams), for_each_call(copies));
  }

  std::size_t offered = 0;
  std::size_t datagrams = 0;
  std::size_t copies = 0;
  std::size_t done = 0;
  TrueTime since{};  // Earlier calls count only as `done`.
  bool may_time_out = false;
  std::vector<Duration> latencies;
};

// Any number of clients on one connection.
class SharedSocket final : public Process, private client::Link {
 public:
  SharedSocket(World& world, std::uint16_t index, std::size_t clients, RetryFigures& figures)
      : Process(world, {Address::Kind::kClient, index}),
        id_{world.random.bits(), world.random.bits()},
        connection_({{.sequencers = {Address::of(nopaxos::sequencer_node(0)).endpoint()}}}, *this,
                    world.random.entropy()),
        figures_(figures) {
    if (clients > 1) connection_.share_by(std::make_unique<bench::Admission>());
    while (clients_.size() < clients) clients_.emplace_back(connection_).enrol(now());
    wake();
  }

  // One call in ten is urgent, and one in twenty is a read.
  void offer() {
    client::Client& client = clients_[next_++ % clients_.size()];
    const auto on_reply = [this, began = world_.now()](const client::Reply& reply) {
      EXPECT_TRUE(reply.outcome == client::Outcome::kDone || figures_.may_time_out);
      figures_.done += reply.outcome == client::Outcome::kDone ? 1 : 0;
      if (began < figures_.since) return;
      figures_.latencies.push_back(world_.now() - began);
    };
    const std::uint64_t roll = world_.random.below(20);
    if (roll == 0) {
      client.read(leases::Get{"x"}, now(), on_reply);
    } else {
      client.write(roll <= 2 ? leases::Operation(leases::Renew{}) : ordinary_write_, now(),
                   on_reply);
    }
    ++figures_.offered;
    wake();
  }
  // As in a process that is behind with its socket, and still runs its timers.
  void read_late_by(Duration lag) { lag_ = lag; }
  void write_ordinarily(leases::Operation operation) { ordinary_write_ = std::move(operation); }
  [[nodiscard]] bool up() const override { return true; }

 private:
  void receive(const Packet& packet, Instant now) override { unread_.emplace_back(now, packet); }
  Instant advance(Instant now) override {
    for (; !unread_.empty() && unread_.front().first + lag_ <= now; unread_.pop_front()) {
      const Packet& packet = unread_.front().second;
      connection_.receive(*packet.bytes, now, packet.from.endpoint());
    }
    return std::min(connection_.advance(now),
                    unread_.empty() ? kNever : unread_.front().first + lag_);
  }
  void send(const nopaxos::Endpoint& to, ByteView datagram) override {
    ++figures_.datagrams;
    wire::decode_each<nopaxos::ToFrontend>(datagram, [&](const nopaxos::ToFrontend& message) {
      figures_.copies += std::holds_alternative<nopaxos::Call>(message) ? 1 : 0;
    });
    world_.network.send({address(), Address::at(to), std::make_shared<const Bytes>(datagram), id_,
                         kDefaultCredential, !connection_.has_urgent_calls()});
  }

  nopaxos::ConnectionId id_;
  client::Connection connection_;
  std::deque<client::Client> clients_;
  std::size_t next_ = 0;
  std::deque<std::pair<Instant, Packet>> unread_;
  Duration lag_{};
  leases::Operation ordinary_write_ = leases::Release{};
  RetryFigures& figures_;
};

class Resending : public testing::Test {
 protected:
  static constexpr double kRateOfASharedSocket = 16'700;

  explicit Resending(Costs costs = {}, const nopaxos::Settings& settings = {.group = {5}},
                     std::uint64_t seed = 0,
                     nopaxos::ClusterVersion version = nopaxos::kLatestVersion,
                     std::uint8_t proxies = 0)
      : cluster({.seed = seed,
                 .settings = settings,
                 .layout = {.segment_bytes = 4 << 20, .spare_segments = 1, .usual_segments = 0},
                 .sequencers = 1,
                 .proxies = proxies,
                 .costs = costs,
                 .weather = {.delay = 500us, .jitter = 20us, .loss = 0.01},
                 .sync_time = 1500us,
                 .wake_time = 100us,
                 .disks_version = version}) {}

  void connect(std::uint16_t count, std::size_t clients_each, double rate,
               Duration to_register = 300ms) {
    for (std::uint16_t i = 0; i < count; ++i) {
      sockets.emplace_back(cluster.world(), cluster.clients().size() + i, clients_each, figures);
    }
    rate_ = rate;
    cluster.run_for(to_register);
    offer_for(300ms);
    finish();
    figures = {};
  }
  void offer_for(Duration time) {
    Random& random = cluster.world().random;
    for (auto calls = std::llround(rate_ * (time / 1.0s)); calls > 0; --calls) {
      cluster.world().timeline.after(random.between(0s, time),
                                     [&] { sockets[random.below(sockets.size())].offer(); });
    }
    cluster.run_for(time);
  }
  void measure(double rate, Duration time) {
    rate_ = rate;
    figures = {.since = cluster.world().now(), .may_time_out = true};
    offer_for(time);
  }
  void finish() {
    cluster.eventually("all calls end",
                       [&] { return figures.latencies.size() == figures.offered; });
  }

  Cluster cluster;
  RetryFigures figures;
  std::deque<SharedSocket> sockets;

 private:
  double rate_ = 0;
};

TEST_F(Resending, ABusyConnectionRepairsALossInLessThanACallsTime) {
  connect(2, 1000, 2 * kRateOfASharedSocket);
  offer_for(2s);
  finish();
  figures.print("shared sockets");
  EXPECT_LT(figures.latency(0.99), 2 * figures.latency(0.5));
  EXPECT_LT(figures.latency(0.999), 10ms);
  EXPECT_LT(figures.for_each_call(figures.copies), 1.1);
}

struct LoneClients : Resending {
  explicit LoneClients(std::uint64_t seed) : Resending({}, {.group = {5}}, seed) {
    connect(1000, 1, 10'000);
    offer_for(2s);
    finish();
    figures.print("a socket for each client");
  }
  void TestBody() override {}

  using Resending::figures;
};

// One seed's p99 rests on 400 lost calls, and varies by 0.3 ms with any change of timing.
TEST_F(Resending, ALoneClientMeetsTheTargetWithFewDatagrams) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    const RetryFigures run = LoneClients(seed).figures;
    EXPECT_LT(run.for_each_call(run.datagrams), 1.1);
    figures.latencies.insert(figures.latencies.end(), run.latencies.begin(), run.latencies.end());
  }
  EXPECT_LT(figures.latency(0.99), 10ms);
}

// Each client calls once a second, so most learn of the death only at their next call.
struct IdleClients : Resending {
  IdleClients() : Resending({}, {.group = {5}}, 0, nopaxos::kLatestVersion, /*proxies=*/4) {}
};

TEST_F(IdleClients, LoseOneTimeoutToADeadProxy) {
  connect(2000, 1, 2000, 2s);
  offer_for(2s);
  cluster.proxies()[0].crash();
  offer_for(300ms);
  finish();
  figures = {};
  offer_for(1s);
  finish();
  figures.print("from 0.3 to 1.3 s after a proxy's death");
  EXPECT_LT(figures.latency(0.99), 20ms);
}

// A stall gets calls deferred. One whose answer is then lost must not sit out its deferral.
TEST_F(Resending, ShortStallsOfTheLeaderAreNotMultiplied) {
  constexpr Duration kStall = 12ms;
  connect(2, 1000, 2 * kRateOfASharedSocket);
  for (int i = 0; i < 50; ++i) {
    cluster.leader().pause();
    offer_for(kStall);
    cluster.leader().resume();
    offer_for(28ms);
  }
  finish();
  figures.print("stalls of 12 ms");
  EXPECT_LT(figures.latency(0.999), 2 * kStall);
}

TEST_F(Resending, AClientThatIsBehindWithItsSocketSendsFewCopies) {
  connect(1, 17'800, kRateOfASharedSocket);
  sockets[0].read_late_by(1s);
  offer_for(3s);
  finish();
  figures.print("a socket that is read 1 s late");
  EXPECT_LT(figures.for_each_call(figures.copies), 1.5);
}

// Six calls in ten wait for longer than a timeout, and so are sent at least twice.
TEST_F(Resending, AFrontendThatPausesGetsFewCopies) {
  connect(1, 17'800, kRateOfASharedSocket);
  for (int i = 0; i < 10; ++i) {
    cluster.sequencer().pause();
    offer_for(35ms);
    cluster.sequencer().resume();
    offer_for(15ms);
  }
  finish();
  figures.print("a frontend that is paused 70% of the time");
  EXPECT_LT(figures.for_each_call(figures.copies), 1.6);
}

// It executes 1,000 calls a second.
struct CrowdOfSockets : Resending {
  CrowdOfSockets()
      : Resending({.execute = 1ms}, {.group = {3},
                                     .min_retry = 3ms,
                                     .min_unanswered_slots = 2,
                                     .flow = {.window = {32, 32}}}) {}

  // As a share of the capacity, once the first requests have begun to time out.
  double completed_at_twice_the_capacity(std::uint16_t count, std::size_t clients_each) {
    connect(count, clients_each, 0, 8s);
    for (SharedSocket& socket : sockets) socket.write_ordinarily(leases::SetValue{});
    measure(2000, 10s);
    measure(2000, 10s);
    fmt::print("{} done, with {} datagrams and {} copies\n", figures.done, figures.datagrams,
               figures.copies);
    return figures.done / 10'000.0;
  }
};

TEST_F(CrowdOfSockets, SharedOnesKeepTheGroupAtItsCapacity) {
  EXPECT_GT(completed_at_twice_the_capacity(100, 20), 0.95);
}

TEST_F(CrowdOfSockets, LoneOnesKeepTheGroupAtItsCapacity) {
  EXPECT_GT(completed_at_twice_the_capacity(1000, 1), 0.95);
}

// No credit is below one call, so each call waits for all the other clients'.
TEST_F(CrowdOfSockets, SoDoAsManyAsItServesInFourSeconds) {
  const double completed = completed_at_twice_the_capacity(4000, 1);
  KNOWN_ISSUE(completed > 0.95);
}

// It executes 10,000 calls a second.
struct OverloadedGroup : Resending {
  OverloadedGroup()
      : Resending({.execute = 100us}, {.group = {3},
                                       .min_retry = 3ms,
                                       .min_unanswered_slots = 12,
                                       .flow = {.window = {256, 4096}}}) {}
};

TEST_F(OverloadedGroup, ServesASharedSocketAtFullSpeedAndThenItsFreshCallsFirst) {
  connect(1, 40'000, 0, 5s);
  measure(50'000, 1s);
  figures.print("five times the capacity");
  EXPECT_GT(figures.done, 9000);
  EXPECT_LT(figures.copies, 2 * figures.done);

  measure(3000, 500ms);
  measure(3000, 1s);
  figures.print("fresh calls beside the backlog");
  EXPECT_GT(figures.latencies.size(), 0.9 * figures.offered);
  EXPECT_LT(figures.latency(0.99), 60ms);
  EXPECT_GT(figures.done, 8000);
}

// Most clients have a backlog when their next call comes.
TEST_F(OverloadedGroup, CompletesABurstAndLetsAClientsFreshCallsPassItsBacklog) {
  connect(1, 5000, 0, 1s);
  sockets[0].write_ordinarily(leases::SetValue{});
  measure(16'000, 3s);
  const std::size_t left = figures.offered - figures.done;
  measure(2000, 300ms);
  const std::size_t backlog = left + figures.offered - figures.done;
  ASSERT_GT(backlog, 10'000);

  measure(2000, 1s);
  figures.print("fresh calls beside their clients' backlogs");
  EXPECT_GT(figures.latencies.size(), 0.9 * figures.offered);
  EXPECT_LT(figures.latency(0.9), 20ms);
  cluster.run_for(5s);
  EXPECT_EQ(figures.done, backlog + figures.offered);
}

// It serves 5,000 datagrams a second. One test makes many of these.
struct FrontendOverload : Resending {
  FrontendOverload(nopaxos::ClusterVersion version, std::uint64_t seed)
      : Resending({.receive = 50us, .send = 150us}, {.group = {3}}, seed, version) {}
  void TestBody() override {}

  void overload() {
    connect(5000, 1, 0, 5s);
    measure(25'000, 4s);
    figures.print("five times a frontend's capacity");
  }
  void recover() {
    measure(2000, 4s);
    measure(2000, 500ms);
    figures.print("afterwards");
  }

  using Resending::cluster;
  using Resending::figures;
  const Holders holders{cluster, 30};
};

TEST(OverloadedFrontend, KeepsHoldersSafeAndLeaseTimeRunningAndRecovers) {
  for (const nopaxos::ClusterVersion version : {nopaxos::kVersion3, nopaxos::kVersion4}) {
    FrontendOverload run(version, 0);
    run.overload();
    EXPECT_GT(run.figures.done, 4 * 4500);
    EXPECT_EQ(run.holders.worst_standing(), client::Standing::kHeld);
    EXPECT_FALSE(run.cluster.sequencer().status().slows_lease_time);

    run.recover();
    EXPECT_GT(run.figures.latencies.size(), 0.95 * run.figures.offered);
    EXPECT_LT(run.figures.latency(0.95), 10ms);
  }
}

// Up to a third of all seeds miss this bound, by the known issue of the next test. So one seed
// would pass or fail with any change of timing.
TEST(OverloadedFrontend, LeavesNoSlowRetriesBehindAtEightOfTheFirstTwelveSeeds) {
  int met = 0;
  for (std::uint64_t seed = 0; seed < 12 && met < 8; ++seed) {
    FrontendOverload run(nopaxos::kVersion3, seed);
    run.overload();
    run.recover();
    met += run.figures.latency(0.99) < 20ms ? 1 : 0;
  }
  EXPECT_EQ(met, 8);
}

TEST(OverloadedFrontend, LeavesNoSlowRetriesBehind) {
  const auto misses = [](nopaxos::ClusterVersion version) {
    for (std::uint64_t seed = 0; seed < 24; ++seed) {
      FrontendOverload run(version, seed);
      run.overload();
      run.recover();
      if (run.figures.latency(0.99) >= 20ms) return true;
    }
    return false;
  };
  const bool both_miss = misses(nopaxos::kVersion3) && misses(nopaxos::kVersion4);
  KNOWN_ISSUE(!both_miss);
}

// A hundred clients, and a frontend that reads 1,000 datagrams a second.
struct SmallOverload : Resending, testing::WithParamInterface<std::uint64_t> {
  SmallOverload() : Resending({.receive = 1ms}, {.group = {3}}, GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(ThirtySeeds, SmallOverload, testing::Range<std::uint64_t>(0, 30));

TEST_P(SmallOverload, ThreeTimesTheCapacityForSixSecondsStarvesNoCall) {
  connect(100, 1, 0, 2s);
  measure(3000, 6s);
  cluster.run_for(5s);
  figures.print("three times a small frontend's capacity");
  EXPECT_EQ(figures.done, figures.offered);
}

// Each call and its answer take 2 ms of the network's budget, and a call queues for up to 2 s.
struct SmallNetwork : Resending {
  SmallNetwork() : Resending({}, {.group = {3}}) {
    connect(100, 1, 0, 2s);
    cluster.world().network.set_budget_for_clients(cluster.sequencer().address(), 1000);
  }

  // Whether all calls are done, and those that come 5 s after the first 2 s are quick.
  bool is_normal_after(int first_rate) {
    std::size_t left = 0;
    for (const auto& [rate, time] : {std::pair(first_rate, 2s), {150, 5s}, {150, 2s}}) {
      left += figures.offered - figures.done;
      measure(rate, time);
    }
    cluster.run_for(5s);
    figures.print("afterwards");
    const std::size_t slow =
        std::ranges::count_if(figures.latencies, [](Duration latency) { return latency > 100ms; });
    return figures.done == left + figures.offered && slow < figures.offered / 100;
  }
};

TEST_F(SmallNetwork, CarriesItsUsualLoad) { EXPECT_TRUE(is_normal_after(150)); }

TEST_F(SmallNetwork, AFleetGetsOutOfAQueueThatIsSecondsDeep) {
  constexpr int kTwiceTheCapacity = 1000;
  KNOWN_ISSUE(is_normal_after(kTwiceTheCapacity));
}

}  // namespace
}  // namespace tidelock::sim
