// A busy client's sliding window.
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

struct Streaming {
  static constexpr std::size_t kWrites = 12'000;
  static constexpr std::size_t kBatch = leases::kMaxInFlight / 2;

  explicit Streaming(Servers servers = Servers::kCurrent, const leases::Limits& limits = {})
      : world(servers, limits) {
    for (std::size_t i = 0; i < kWrites; ++i) {
      ada.client.write(take(std::to_string(i)), world.now, [this](const Reply& reply) {
        EXPECT_NE(reply.as<leases::Granted>(), nullptr);
        ++ended;
      });
    }
  }

  [[nodiscard]] std::size_t begun() const {
    return ada.calls.ordinary.size() - ada.keep_alives.size();
  }
  // Gives the most writes that were out at once.
  std::size_t run_until_ended(std::size_t count = kWrites) {
    std::size_t most = 0;
    world.run_until([&] {
      most = std::max(most, begun() - ended);
      return ended >= count;
    });
    return most;
  }

  World world;
  World::User& ada = world.user({.retry_for = 1min});
  std::size_t ended = 0;
};

TEST(Streaming, WidensItsWindow) {
  EXPECT_EQ(Streaming().run_until_ended(), leases::kWideWindow - Streaming::kBatch);
}

TEST(Streaming, RunsEachWriteOnceThroughLossAndReordering) {
  Streaming stream;
  stream.world.loss = 0.05;
  stream.world.one_way = [&] { return 1us * (stream.world.random() % 2000); };
  stream.run_until_ended();
  EXPECT_EQ(stream.world.service.census().revision, Streaming::kWrites);
}

TEST(Streaming, FallsBackToBatchesWhenTheServiceIsSlowOrRefusesCalls) {
  for (const bool slow : {true, false}) {
    Streaming stream;
    stream.run_until_ended(3000);
    if (slow) stream.world.ordinary_calls_wait = 200ms;
    if (!slow) stream.world.rate = 1000;
    stream.run_until_ended(7000);
    EXPECT_LE(stream.run_until_ended(7500), Streaming::kBatch) << slow;
  }
}

TEST(Streaming, LeavesNumbersForARenewalAfterItHasEnded) {
  Streaming stream;
  stream.run_until_ended(3000);
  stream.world.ordinary_calls_wait = 4s;
  stream.world.run_for(500ms);
  const auto renewal = stream.ada.write(leases::Renew{});
  stream.world.run_for(10ms);
  EXPECT_TRUE(*renewal);
  EXPECT_EQ(stream.ada.calls.urgent.size(), 1);
}

TEST(Streaming, GoesOnAtThePaceOfBatchesWhenThereIsNoRoomForResults) {
  Streaming stream(Servers::kCurrent, {.max_results = 1});
  stream.run_until_ended();
  World narrow(Servers::kCurrent, {.max_results = 1});
  World::User& bob = narrow.user({.retry_for = 1min});
  for (std::size_t i = 1; i <= Streaming::kWrites; ++i) {
    bob.write(take(std::to_string(i)));
    if (i % Streaming::kBatch == 0) narrow.run_until([&] { return bob.client.idle(); });
  }
  EXPECT_LT(stream.world.now - stream.world.start, 2 * (narrow.now - narrow.start));
  EXPECT_LT(stream.begun(), Streaming::kWrites * 11 / 10);
}

}  // namespace
}  // namespace tidelock::client
