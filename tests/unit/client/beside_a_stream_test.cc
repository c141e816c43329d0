// What a client's stream of writes does to its own leases and waits, when the service turns on it.
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

struct BesideAStream {
  explicit BesideAStream(Duration round_trip, const leases::Limits& limits = {})
      : world(Servers::kCurrent, limits) {
    world.one_way = [=] { return round_trip / 2; };
  }

  void hold(std::size_t count, leases::Millis ttl) {
    std::vector<Later<Acquired>> asked;
    while (asked.size() < count) {
      asked.push_back(ada.acquire("held/" + std::to_string(held.size() + asked.size()), ttl));
    }
    for (const auto& each : asked) held.push_back(world.await(each).holdings.at(0));
  }
  // Each answer is followed by another write, until `stopped`.
  void write_next() {
    const Bytes name = busy_name.empty() ? std::to_string(begun) : busy_name;
    ++begun;
    const auto on_reply = [this](const Reply& reply) {
      ++ended;
      granted += reply.as<leases::Granted>() != nullptr ? 1 : 0;
      busy += reply.as<leases::Busy>() != nullptr ? 1 : 0;
      if (!stopped) write_next();
    };
    if (only_reads) return ada.client.read(leases::Get{name}, world.now, on_reply);
    ada.client.write(take(name), world.now, on_reply);
  }
  void open_the_window() {
    for (int i = 0; i < 3000; ++i) write_next();
    world.run_until([&] { return ended >= 4000; });
  }
  // The window is wide open, and then only a few answers fit the client's reserve at a time.
  void run_out_of_room_for_long_answers() {
    busy_name = Bytes(leases::kMaxName, 'n');
    world.await(bob.write(leases::Acquire{busy_name, {7}, {1h, 1, Bytes(leases::kMaxValue, 'v')}}));
    open_the_window();
    world.service.set_limits({.max_results = 1});
    world.run_for(50ms);
  }
  Duration time_to_renew() {
    const Instant began = world.now;
    EXPECT_NE(world.await(ada.write(leases::Renew{held[0]->handle()})).as<leases::Renewed>(),
              nullptr);
    return world.now - began;
  }

  World world;
  World::User& ada = world.user({.retry_for = 1min});
  World::User& bob = world.user();
  std::vector<std::shared_ptr<Holding>> held;
  Bytes busy_name;
  bool only_reads = false;  // In place of the writes.
  bool stopped = false;
  std::size_t begun = 0;
  std::size_t ended = 0;
  std::size_t granted = 0;
  std::size_t busy = 0;
};

TEST(BesideAStream, ARenewalAndAnOfferDoNotWaitForRoomForItsResults) {
  BesideAStream stream(10ms);
  stream.hold(1, 1min);
  const auto bobs = stream.bob.hold("printer", 1min);
  const auto wait = stream.ada.acquire("printer", 1min, 1min);
  stream.run_out_of_room_for_long_answers();
  for (int i = 0; i < 200; ++i) ASSERT_LT(stream.time_to_renew(), 30ms) << i;
  stream.bob.write(leases::Release{bobs->handle()});
  stream.world.run_for(50ms);
  ASSERT_TRUE(*wait);
  EXPECT_EQ(stream.world.await(wait).holdings.size(), 1);
}

TEST(BesideAStream, HundredsOfRenewalsDoNotWaitForRoomForItsResults) {
  BesideAStream stream(10ms);
  stream.hold(1, 1min);
  stream.run_out_of_room_for_long_answers();
  Duration longest{};
  for (int i = 0; i < 400; ++i) longest = std::max(longest, stream.time_to_renew());
  EXPECT_LT(longest, 500ms);
  stream.stopped = true;
  stream.world.service.set_limits({});
  stream.world.run_until([&] { return stream.ended == stream.begun; });
  EXPECT_EQ(stream.busy, stream.begun);
}

TEST(BesideAStream, ThatWasMadeUrgentARenewalStillGetsANumber) {
  BesideAStream stream(10ms);
  stream.hold(150, 1min);
  stream.run_out_of_room_for_long_answers();
  std::vector<Later<Reply>> renewals;
  for (const auto& lease : stream.held) {
    renewals.push_back(stream.ada.write(leases::Renew{lease->handle()}));
  }
  for (const auto& renewal : renewals) stream.world.await(renewal);
  stream.world.run_for(100ms);
  EXPECT_LT(stream.time_to_renew(), 30ms);
}

// More urgent writes than there are numbers make the whole stream urgent, and all are refused.
void expect_leases_to_stay_safe_beside_refusals(bool of_reads) {
  for (const auto round_trip : {10ms, 30ms, 80ms}) {
    for (const double loss : {0.01, 0.05}) {
      BesideAStream stream(round_trip);
      stream.only_reads = of_reads;
      stream.ada.auto_renew = true;
      stream.hold(2000, 3s);
      stream.world.run_for(2s);
      stream.open_the_window();
      stream.world.rate = 60;
      stream.world.loss = loss;
      stream.world.run_for(2 * round_trip);
      for (unsigned i = 0; i < 400; ++i)
        stream.ada.write(leases::Renew{{leases::Token{900'000 + i}}});
      stream.world.run_for(10s);
      EXPECT_EQ(stream.ada.changes.size(), 0) << round_trip.count() << " ms, loss " << loss;
    }
  }
}

TEST(BesideAStream, ALostKeepAliveIsSentAgainAheadOfItsRefusedWrites) {
  expect_leases_to_stay_safe_beside_refusals(/*of_reads=*/false);
}

TEST(BesideAStream, ALostKeepAliveIsSentAgainAheadOfItsRefusedReads) {
  expect_leases_to_stay_safe_beside_refusals(/*of_reads=*/true);
}

TEST(BesideAStream, LeasesStaySafeAndEachWriteRunsOnceThroughEveryFault) {
  const std::vector<std::function<void(BesideAStream&)>> faults{
      [](auto& it) {
        it.world.sequencers = {Mode::kDead, Mode::kActive};
      },
      [](auto& it) { it.world.service.set_limits({.max_results = 300}); },
      [](auto& it) { it.world.rate = 300; },
      [](auto& it) { it.world.credential = leases::credential_of(1, 7); },  // Not in force.
      [](auto& it) { it.ada.deaf = true; }};
  for (const auto& fault : faults) {
    SCOPED_TRACE(&fault - faults.data());
    BesideAStream stream(60ms);
    World& world = stream.world;
    const nopaxos::Credential key = world.credential;
    stream.ada.auto_renew = true;
    stream.hold(1000, 5s);
    stream.open_the_window();
    stream.stopped = true;
    world.loss = 0.05;
    fault(stream);
    world.run_for(900ms);
    world.service.restore(world.service.snapshot());
    world.credential = key;
    world.rate.reset();
    stream.ada.deaf = false;
    world.run_for(10s);
    EXPECT_EQ(stream.ended, stream.begun);
    EXPECT_EQ(world.service.census().revision, stream.granted + stream.held.size());
    EXPECT_EQ(stream.ada.changes.size(), 0);
  }
}

}  // namespace
}  // namespace tidelock::client
