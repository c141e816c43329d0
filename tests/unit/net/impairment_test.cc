#include "net/impairment.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidelock::net {
namespace {

constexpr int kSent = 200'000;

class Impaired : public testing::Test {
 protected:
  // The numbers of the datagrams that get through, in their order of arrival.
  std::vector<int> send_every(Duration gap, Station from = 1, int count = kSent) {
    std::vector<int> arrived;
    const auto note = [&](const Datagram& got) { arrived.push_back(std::stoi(Bytes(got.bytes))); };
    for (int number = 0; number < count; ++number) {
      link.release(now += gap, note);
      link.pass(from, 2, {{}, std::to_string(number)}, now, note);
    }
    link.release(now += Impairment::kLongestHold, note);
    return arrived;
  }

  static double percent_lost(const std::vector<int>& arrived) {
    return 100.0 * (kSent - std::ssize(arrived)) / kSent;
  }

  static double mean_run(const std::vector<int>& arrived) {
    int runs = 0;
    for (std::size_t i = 1; i < arrived.size(); ++i) runs += arrived[i] > arrived[i - 1] + 1;
    return static_cast<double>(kSent - std::ssize(arrived)) / runs;
  }

  FaultBoard owners;
  FaultBoard servers{owners.path()};
  Impairment link{&servers, 0};
  Instant now;
};

TEST_F(Impaired, ABlockCutsOneDirectionOfOneLinkUntilEachIsLifted) {
  owners.block(1, 2, true);
  owners.block(1, 2, true);
  owners.block(2, 3, true);
  EXPECT_EQ(send_every(1us, 3, 10).size(), 10);
  owners.block(1, 2, false);
  EXPECT_EQ(send_every(1us, 1, 10).size(), 0);
  owners.block(1, 2, false);
  EXPECT_EQ(send_every(1us, 1, 10).size(), 10);
}

TEST_F(Impaired, LosesTheShareThatWasAskedFor) {
  owners.set_weather({.loss_percent = 5});
  EXPECT_NEAR(percent_lost(send_every(10us)), 5, 0.2);
}

TEST_F(Impaired, LosesJustWhatIsTooLargeForTheMtu) {
  owners.set_weather({.spares_clients = true, .mtu = 1280});
  std::vector<std::size_t> passed;
  for (const std::size_t size : {1232, 1233}) {
    link.pass(kClientStation, 0, {{}, Bytes(size, 'x')}, now,
              [&](const Datagram& got) { passed.push_back(got.bytes.size()); });
  }
  EXPECT_EQ(passed, std::vector<std::size_t>{1232});
}

TEST_F(Impaired, DelaysEveryDatagramAndKeepsTheirOrderEvenIfClientsAreSpared) {
  owners.set_weather({.spares_clients = true, .delay = 5ms});
  for (const Station from : {Station{1}, kClientStation}) {
    EXPECT_TRUE(send_every(1ms, from, 3).empty());
    EXPECT_EQ(link.next_release(), now + 2ms);
    Bytes order;
    link.release(now += 4ms, [&](const Datagram& got) { order += got.bytes; });
    EXPECT_EQ(order, "012");
  }
}

TEST_F(Impaired, LossesComeInRunsWithTheSameTotal) {
  owners.set_weather({.loss_percent = 5, .loss_run = 4});
  const auto arrived = send_every(10us);
  EXPECT_NEAR(percent_lost(arrived), 5, 0.4);
  EXPECT_NEAR(mean_run(arrived), 4, 0.4);
}

TEST_F(Impaired, OnASlowLinkTimeEndsTheRunsAndTheTotalStays) {
  owners.set_weather({.loss_percent = 5, .loss_run = 20});
  const auto arrived = send_every(Impairment::kLongestLossRun);
  EXPECT_NEAR(percent_lost(arrived), 5, 0.2);
  EXPECT_LT(mean_run(arrived), 1.1);
}

TEST_F(Impaired, DuplicatesAndReordersWithoutLosing) {
  owners.set_weather({.duplicate_percent = 10, .reorder_percent = 10});
  auto arrived = send_every(100us);
  EXPECT_NEAR(percent_lost(arrived), -10, 0.3);
  EXPECT_FALSE(std::ranges::is_sorted(arrived));
  std::ranges::sort(arrived);
  EXPECT_EQ(std::unique(arrived.begin(), arrived.end()) - arrived.begin(), kSent);
}

}  // namespace
}  // namespace tidelock::net
