// Which thread runs which of a sequencer's frontends, and how a frontend changes threads.
#include <gtest/gtest.h>

#include <random>

#include "admin/founding/init.h"
#include "admin/local/local_cluster.h"
#include "seal/client_channel.h"
#include "server/sequencer/frontend_pool.h"
#include "support/loopback.h"
#include "support/temp_folder.h"

namespace tidelock::server {
namespace {

// The parameter says whether threads spin, and so may share frontends.
class Placing : public testing::TestWithParam<bool> {
 protected:
  // Each frontend wants `loads[i]` of a core, and gets it as far as its threads have time.
  void run_for(Duration duration) {
    constexpr int kTurns = 50;
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ += 1ms;
      busy_.assign(loads.size(), 0);
      for (int turn = 0; turn < kTurns; ++turn) {
        for (std::size_t i = 0; i < loads.size(); ++i) work(i, loads[i] / kTurns);
      }
      if (placement_.is_due(now_)) placement_.update(worked_, GetParam(), now_);
    }
  }
  [[nodiscard]] double load_beside(std::size_t frontend) const {
    return busy_[placement_.crew_of(frontend).first];
  }
  [[nodiscard]] std::vector<Crew> placed() const {
    std::vector<Crew> crews;
    for (std::size_t i = 0; i < loads.size(); ++i) crews.push_back(placement_.crew_of(i));
    return crews;
  }
  [[nodiscard]] std::size_t threads() const {
    Crew::Threads all;
    for (const Crew& crew : placed()) all |= crew.all;
    return all.count();
  }

  void scatter() { placement_.scatter(); }

  std::vector<double> loads = std::vector(8, 0.01);

 private:
  void work(std::size_t frontend, double wanted) {
    const Crew& crew = placement_.crew_of(frontend);
    ASSERT_TRUE(crew.all[crew.first]);
    std::size_t idlest = crew.first;
    for (std::size_t thread = 0; thread < loads.size(); ++thread) {
      if (crew.all[thread] && busy_[thread] < busy_[idlest]) idlest = thread;
    }
    const double got = std::min(wanted, 1 - busy_[idlest]);
    busy_[idlest] += got;
    worked_.frontends[frontend] += std::chrono::floor<Duration>(1ms * got);
    worked_.threads[idlest] += std::chrono::floor<Duration>(1ms * got);
  }

  Instant now_{1h};
  std::vector<double> busy_;  // Each thread, in the last millisecond.
  Placement::Worked worked_{{8, 0ns}, {8, 0ns}};
  Placement placement_{8, now_};
};

INSTANTIATE_TEST_SUITE_P(SleepingAndSpinning, Placing, testing::Bool());

TEST_P(Placing, ABurstGetsEveryThreadAtOnceAndGivesThemBackAfterwards) {
  run_for(5s);
  EXPECT_EQ(threads(), 1);
  loads.assign(8, 0.7);
  run_for(20ms);
  EXPECT_EQ(threads(), 8);
  run_for(5s);
  EXPECT_EQ(threads(), 8);
  loads.assign(8, 0.01);
  run_for(3s);
  EXPECT_EQ(threads(), 1);
}

TEST_P(Placing, ThreadsThatWereWokenForAFailoverWaitAWhileForItsClients) {
  run_for(5200ms);
  scatter();
  run_for(200ms);
  EXPECT_EQ(threads(), 8);
  run_for(1s);
  EXPECT_EQ(threads(), 1);
}

TEST_P(Placing, ASteadyLoadSettlesWithRoomOnEveryThread) {
  for (double load = 0.02; load < 0.55; load += 0.03) {
    loads.assign(8, load);
    run_for(3s);
    const std::vector settled = placed();
    for (int review = 0; review < 10; ++review) {
      run_for(250ms);
      ASSERT_EQ(placed(), settled) << load;
    }
    for (std::size_t i = 0; i < loads.size(); ++i) EXPECT_LT(load_beside(i), 0.86) << load;
    EXPECT_LE(threads(), 1 + 8 * load / 0.4) << load;
  }
}

TEST_P(Placing, OneBusyFrontendHasAThreadToItself) {
  loads[5] = 0.9;
  run_for(3s);
  EXPECT_NEAR(load_beside(5), 0.9, 1e-9);
  EXPECT_EQ(threads(), 2);
}

TEST_P(Placing, OnlyThreadsThatSpinShareFrontendsToSaveAThread) {
  loads.assign(8, 0.44);
  run_for(3s);
  EXPECT_EQ(threads(), GetParam() ? 5 : 8);
  const auto is_shared = [](const Crew& crew) { return crew.all.count() > 1; };
  EXPECT_EQ(std::ranges::any_of(placed(), is_shared), GetParam());
}

TEST_P(Placing, UnevenLoadsSettleWithRoomOnEveryThread) {
  std::mt19937 random(1);
  for (int round = 0; round < 50; ++round) {
    for (double& load : loads) load = std::uniform_real_distribution(0.0, 0.8)(random);
    run_for(2s);
    const std::vector settled = placed();
    run_for(1s);
    EXPECT_EQ(placed(), settled) << round;
    for (std::size_t i = 0; i < loads.size(); ++i) EXPECT_LT(load_beside(i), 0.86) << round;
  }
}

// A frontend that two threads ran at once would show under ThreadSanitizer, and one that none ran
// is silent.
TEST(FrontendThreads, EveryFrontendServesOnHoweverOftenItChangesThreads) {
  constexpr std::uint8_t kCount = 3;
  const support::TempFolder folder;
  const config::Path file = folder.path() / "tidelock.toml";
  const config::Config config = LocalCluster::scratch_config(folder.path());
  ASSERT_TRUE(create_config(file, config) && create_cluster_key(config));
  const server::Setup setup({sequencer_member(0), file});

  Bell main_bell;
  std::deque<Bell> bells(kCount);
  std::deque<HostedFrontend> frontends;
  const net::Address any_port = support::own_loopback();
  net::Address address;
  for (auto& socket : net::UdpSocket::steered(any_port, kCount, seal::kSteeringOffset)) {
    address = socket.address();
    frontends.emplace_back(setup, frontends.size(), std::move(socket), main_bell, bells.front());
  }
  std::deque<FrontendThread> threads;
  while (threads.size() < kCount) threads.emplace_back(threads.size(), frontends, bells);

  seal::ClientChannel client(
      seal::read_keyring(setup.config.cluster_key).issue(seal::kFirstCredential));
  const net::UdpSocket socket(any_port);
  net::Poller poller;
  poller.watch(socket.fd());
  net::Inbox inbox;
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    for (int moves = 0; moves < 5; ++moves) {
      Crew crew{static_cast<std::uint8_t>(random() % kCount), random() % (1U << kCount)};
      crew.all.set(crew.first);
      frontends[random() % kCount].assign(crew, bells);
    }
    for (int hellos = 0; hellos < kCount; ++hellos) {  // Their ids count up, so each gets one.
      Bytes hello;
      client.hello(hello);
      socket.send(address, hello);
    }
    for (std::size_t challenges = 0; challenges < kCount;) {
      ASSERT_FALSE(poller.wait_for(30s).empty()) << round;
      challenges += inbox.receive(socket).size();
    }
  }
}

}  // namespace
}  // namespace tidelock::server
