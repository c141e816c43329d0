// Bulk transfers over links with deep queues. See journal/one-fetcher.md.
#include <set>

#include "sim/damaged_disks.h"
#include "sim/story.h"
#include "storage/inventory.h"

namespace tidelock::sim {
namespace {

using nopaxos::Slot;

enum class Way { kStamps, kAdoption, kSnapshot };

struct Story {
  friend std::ostream& operator<<(std::ostream& out, const Story& it) { return out << it.name; }

  const char* name;
  Way way;
  std::size_t laggards;
  Link::Shape link;
  double loss = 0;
};

constexpr std::size_t kLeases = 8000;

Plan plan_for(Way way) {
  if (way != Way::kSnapshot) return {};
  return {.settings = {.snapshot_after_bytes = 1 << 20, .log_tail_bytes = 0}};
}

void fill(Cluster& cluster) {
  ClientHost& writer = cluster.add_client();
  for (std::size_t i = 0; i < kLeases; ++i) {
    const Wish wish{.ttl = 1h, .value = fmt::format("{:256}", i)};  // Equal ones are stored once.
    ASSERT_TRUE(cluster.await(writer.acquire(fmt::format("old/{}", i), wish))->granted());
  }
}

// What the old stamps, the entries and the chunks take of the links from now on.
struct Bulk {
  explicit Bulk(Cluster& cluster) {
    const auto is_repair = [](const nopaxos::Stamp& stamp) { return stamp.committed == Slot{}; };
    cluster.trap((carrying<nopaxos::Stamp>(is_repair) || carrying<nopaxos::LogEntry>() ||
                  carrying<nopaxos::Chunk>()) &&
                 Filter{[this](const Packet& packet) {
                   const auto bits = 8.0 * (packet.bytes->size() + Link::kHeaderBytes);
                   sent_bits += bits;
                   if (seen.emplace(packet.to, *packet.bytes).second) needed_bits += bits;
                   return false;
                 }});
  }

  std::set<std::pair<Address, Bytes>> seen;
  double sent_bits = 0;
  double needed_bits = 0;  // Without the copies.
};

double seconds_since(TrueTime began, Cluster& cluster) {
  return std::chrono::duration<double>(cluster.world().now() - began).count();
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
    return (written - before) / seconds_since(began, cluster);
  };
  const double usual = writes_a_second_until([&] { return written == 200; });

  const NoFailover no_failover(cluster);
  Bulk bulk(cluster);
  const Slot missed = cluster.committed().end();
  const TrueTime began = cluster.world().now();
  for (ReplicaHost* laggard : laggards) laggard->start();
  const double meanwhile = writes_a_second_until([&] {
    return std::ranges::all_of(laggards, [&](auto* each) { return each->status().end >= missed; });
  });

  const double took = seconds_since(began, cluster);
  EXPECT_GT(meanwhile / usual, 0.9);
  EXPECT_LT(bulk.sent_bits / bulk.needed_bits, 1.1);
  EXPECT_LT(took / (bulk.needed_bits / link.bits_per_second), 1.5);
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
    testing::PrintToStringParamName());

TEST(NarrowLinksAndDamage, ThreeRepairsOfASnapshotTakeLittleLongerThanTheLinksNeed) {
  constexpr Link::Shape kLink{20e6};
  Cluster cluster(plan_for(Way::kSnapshot));
  fill(cluster);
  cut_power_between_writes(cluster);
  for (const std::size_t index : {0, 1, 2}) {
    ReplicaHost::DiskImage image = cluster.replicas()[index].copy_disk();
    for (auto& [file, bytes] : image) {
      if (file.starts_with(storage::kSnapshotFile) && bytes.size() > 100'000) bytes[100'000] ^= 1;
    }
    cluster.replicas()[index].roll_back(image);
  }
  cluster.heal();
  narrow(cluster, kLink);
  Bulk bulk(cluster);

  const TrueTime began = cluster.world().now();
  cluster.eventually("a disk is repaired", [&] { return cluster.probes()["disk repaired"] > 0; });
  const double took = seconds_since(began, cluster);
  EXPECT_LT(bulk.sent_bits / bulk.needed_bits, 1.1);
  EXPECT_LT(took / (bulk.needed_bits / kLink.bits_per_second), 1.5);
  cluster.settle();
}

}  // namespace
}  // namespace tidelock::sim
