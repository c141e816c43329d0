// Bulk transfers over links with deep queues. See journal/one-fetcher.md.
#include "sim/damaged_disks.h"
#include "sim/story.h"
#include "storage/inventory.h"

namespace tidelock::sim {
namespace {

using nopaxos::Slot;

enum class Way { kStamps, kAdoption, kSnapshot };

struct Story {
  const char* name;
  Way way;
  std::size_t laggards;
  Link::Shape link;
  double loss = 0;
};

constexpr std::size_t kLeases = 4000;

Plan plan_for(Way way) {
  if (way != Way::kSnapshot) return {};
  return {.settings = {.snapshot_after_bytes = 1 << 20, .log_tail_bytes = 0}};
}

void fill(Cluster& cluster) {
  ClientHost& writer = cluster.add_client();
  for (std::size_t i = 0; i < kLeases; ++i) {
    cluster.await(writer.acquire(fmt::format("old/{}", i), {.ttl = 1h, .value = Bytes(1000, 'v')}));
  }
}

// The bytes of the old stamps, the entries and the chunks that are sent from now on.
void count_bulk(Cluster& cluster, double& bytes) {
  const auto is_repair = [](const nopaxos::Stamp& stamp) { return stamp.committed == Slot{}; };
  cluster.trap((carrying<nopaxos::Stamp>(is_repair) || carrying<nopaxos::LogEntry>() ||
                carrying<nopaxos::Chunk>()) &&
               Filter{[&bytes](const Packet& packet) {
                 bytes += static_cast<double>(packet.bytes->size());
                 return false;
               }});
}

void narrow(Cluster& cluster, Link::Shape link) {
  for (const ReplicaHost& replica : cluster.replicas()) {
    cluster.world().network.set_link(replica.address(), link);
  }
}

class NarrowLinks : public testing::TestWithParam<Story> {};

// All times are simulated, and so the same on every machine.
TEST_P(NarrowLinks, ACatchUpFillsTheLinkAndLeavesTheGroupItsWrites) {
  const auto& [name, way, count, link, loss] = GetParam();
  Cluster cluster(plan_for(way));
  std::vector<ReplicaHost*> laggards;
  for (std::size_t i = 0; i < count; ++i) laggards.push_back(&cluster.follower(3 - i));
  for (ReplicaHost* laggard : laggards) laggard->crash();
  fill(cluster);
  if (way == Way::kAdoption) {
    cluster.leader().hand_over();
    run_until_counted(cluster, Event::kViewStarted);
  }
  narrow(cluster, link);
  Weather weather = cluster.world().network.weather();
  weather.loss = loss;
  cluster.world().network.set_weather(weather);

  ClientHost& writer = cluster.add_client();
  int written = 0;
  const auto writes_a_second_until = [&](const Cluster::Condition& done) {
    const TrueTime began = cluster.world().now();
    const int before = written;
    while (!done() && cluster.world().now() - began < kProgressBound) {
      cluster.await(writer.acquire(fmt::format("new/{}", written++), {.ttl = 1h}));
      cluster.run_for(5ms);
    }
    return (written - before) / ((cluster.world().now() - began) / 1.0s);
  };
  const double usual = writes_a_second_until([&] { return written == 200; });

  const NoFailover no_failover(cluster);
  double sent = 0;
  count_bulk(cluster, sent);
  const Slot missed = cluster.committed().end();
  const TrueTime began = cluster.world().now();
  for (ReplicaHost* laggard : laggards) laggard->start();
  const double meanwhile = writes_a_second_until([&] {
    return std::ranges::all_of(laggards, [&](auto* each) { return each->status().end >= missed; });
  });

  const double needed = 1100.0 * kLeases * static_cast<double>(count);
  const double took = (cluster.world().now() - began) / 1.0s;
  EXPECT_GT(meanwhile / usual, 0.9);
  EXPECT_LT(sent / needed, 1.25);
  EXPECT_LT(took / (8 * needed / link.bits_per_second), 2);
  fmt::print("FIG {} writes {:.2f} sent {:.2f} time {:.2f}\n", name, meanwhile/usual, sent/needed, took / (8 * needed / link.bits_per_second));
}

INSTANTIATE_TEST_SUITE_P(
    All, NarrowLinks,
    testing::Values(Story{"Stamps", Way::kStamps, 1, {100e6}},
                    Story{"StampsForTwo", Way::kStamps, 2, {100e6}},
                    Story{"StampsWithLoss", Way::kStamps, 1, {100e6}, 0.01},
                    Story{"StampsThroughAShallowQueue", Way::kStamps, 1, {100e6, 15'000}},
                    Story{"Adoption", Way::kAdoption, 1, {100e6}},
                    Story{"AdoptionForTwo", Way::kAdoption, 2, {100e6}},
                    Story{"Snapshot", Way::kSnapshot, 1, {100e6}},
                    Story{"SnapshotForTwo", Way::kSnapshot, 2, {100e6}},
                    Story{"SnapshotWithLoss", Way::kSnapshot, 1, {100e6}, 0.01}),
    [](const auto& info) { return info.param.name; });

TEST(NarrowLinksAndDamage, ThreeRepairsOfASnapshotTakeLittleLongerThanTheLinksNeed) {
  constexpr Link::Shape kLink{20e6};
  Cluster cluster(plan_for(Way::kSnapshot));
  fill(cluster);
  cut_power_between_writes(cluster);
  for (const std::size_t index : {0, 1, 2}) {
    ReplicaHost::DiskImage image = cluster.replicas()[index].copy_disk();
    for (auto& [file, bytes] : image) {
      if (file.starts_with(storage::kSnapshotFile)) bytes.at(100'000) ^= 1;
    }
    cluster.replicas()[index].roll_back(image);
  }
  cluster.heal();
  narrow(cluster, kLink);
  double sent = 0;
  count_bulk(cluster, sent);

  const double needed = 3 * 1100.0 * kLeases;
  cluster.eventually(
      "a disk is repaired", [&] { return cluster.probes()["disk repaired"] > 0; },
      std::chrono::ceil<Duration>(1.5s * 8 * needed / kLink.bits_per_second));
  cluster.settle();
  EXPECT_LT(sent / needed, 1.5);
  fmt::print("FIG repair sent {:.2f}\n", sent/needed);
}

}  // namespace
}  // namespace tidelock::sim
