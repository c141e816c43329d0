// Which thread runs which of a sequencer's frontends, and how a frontend changes threads.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "admin/init.h"
#include "admin/local_cluster.h"
#include "seal/client_channel.h"
#include "server/sequencer/frontend_pool.h"
#include "support/loopback.h"
#include "support/temp_folder.h"

namespace tidelock::server {
namespace {

class Placing : public testing::Test {
 protected:
  // Each frontend wants `loads[i]` of a core, and gets it as far as its thread has time.
  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ += 1ms;
      for (std::size_t i = 0; i < loads.size(); ++i) {
        worked_[i] += std::chrono::floor<Duration>(1ms * loads[i] / std::max(load_beside(i), 1.0));
      }
      if (placement_.is_due(now_)) placement_.update(worked_, now_);
    }
  }
  [[nodiscard]] double load_beside(std::size_t frontend) const {
    double load = 0;
    for (std::size_t i = 0; i < loads.size(); ++i) {
      if (placement_.thread_of(i) == placement_.thread_of(frontend)) load += loads[i];
    }
    return load;
  }
  [[nodiscard]] std::vector<std::uint8_t> placed() const {
    std::vector<std::uint8_t> threads;
    for (std::size_t i = 0; i < loads.size(); ++i) threads.push_back(placement_.thread_of(i));
    return threads;
  }
  [[nodiscard]] std::size_t threads() const {
    const std::vector all = placed();
    return std::set(all.begin(), all.end()).size();
  }

  void scatter() { placement_.scatter(); }

  std::vector<double> loads = std::vector(8, 0.01);

 private:
  Instant now_{1h};
  std::vector<Duration> worked_{8, 0ns};
  Placement placement_{8, now_};
};

TEST_F(Placing, ABurstGetsEveryThreadAtOnceAndGivesThemBackAfterwards) {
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

TEST_F(Placing, ThreadsThatWereWokenForAFailoverWaitAWhileForItsClients) {
  run_for(5200ms);
  scatter();
  run_for(200ms);
  EXPECT_EQ(threads(), 8);
  run_for(1s);
  EXPECT_EQ(threads(), 1);
}

TEST_F(Placing, ASteadyLoadSettlesWithRoomOnEveryThread) {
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

TEST_F(Placing, OneBusyFrontendHasAThreadToItself) {
  loads[5] = 0.9;
  run_for(3s);
  EXPECT_EQ(load_beside(5), 0.9);
  EXPECT_EQ(threads(), 2);
}

// A frontend that two threads ran would show under ThreadSanitizer, and one that none ran is
// silent.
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
      HostedFrontend& frontend = frontends[random() % kCount];
      const std::uint8_t before = frontend.assigned();
      const std::uint8_t thread = random() % kCount;
      frontend.assign(thread, bells[thread]);
      bells[before].waker().wake();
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
