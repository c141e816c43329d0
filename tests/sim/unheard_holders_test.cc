// Running holders whose renewals cannot get through, and whose leases nobody else wants. Each story
// first shows that it costs no lease without the one thing that hides the trouble from the servers.
#include "sim/holders.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

bool outlast(const std::function<void(Cluster&)>& trouble, int count = 40,
             leases::Millis ttl = 3s) {
  Cluster cluster;
  const Holders holders(cluster, count, ttl);
  EXPECT_EQ(holders.worst_standing(), client::Standing::kHeld);
  trouble(cluster);
  cluster.calm();
  cluster.run_for(5s);
  return holders.worst_standing() < client::Standing::kLost;
}

auto losing(const Filter& filter, Duration length) {
  return [=](Cluster& cluster) {
    cluster.trap(filter);
    cluster.run_for(length);
  };
}

TEST(UnheardHolders, KeepTheirLeasesThoughOnlyTheAnswersAreLost) {
  const Filter answers{[](const Packet& packet) { return !packet.to.is_server(); }};
  ASSERT_TRUE(outlast(losing(with_clients(), 8s)));
  KNOWN_ISSUE(outlast(losing(answers, 8s)));
}

TEST(UnheardHolders, KeepTheirLeasesThoughTheSequencerFailsOver) {
  ASSERT_TRUE(outlast(losing(with_clients(), 10s)));
  const bool kept = outlast([](Cluster& cluster) {
    losing(with_clients(), 2s)(cluster);
    SequencerHost& first = cluster.sequencer();
    first.crash();
    cluster.run_for(8s);
    EXPECT_NE(&cluster.sequencer(), &first);
  });
  KNOWN_ISSUE(kept);
}

// The reader stands for an etcd front or an audit trail beside the servers.
TEST(UnheardHolders, KeepTheirLeasesThoughOneReaderStillPolls) {
  ASSERT_TRUE(outlast(losing(with_clients(), 8s)));
  const bool kept = outlast([](Cluster& cluster) {
    ClientHost& reader = cluster.add_client();
    cluster.trap(with_clients() && !touching(reader));
    for (int poll = 0; poll < 16; ++poll, cluster.run_for(500ms))
      EXPECT_TRUE(cluster.await(reader.read(leases::Get{"other"}))->as<leases::Lease>());
  });
  KNOWN_ISSUE(kept);
}

TEST(UnheardHolders, KeepTheirLeasesThoughTheirTtlsAreLong) {
  ASSERT_TRUE(outlast(losing(with_clients(), 35s), 150, 30s));
  KNOWN_ISSUE(outlast(losing(with_clients(), 35s), 20, 30s));
}

TEST(UnheardHolders, KeepTheirLeasesThoughTheirLinkFlaps) {
  ASSERT_TRUE(outlast(losing(with_clients(), 18s)));
  const bool kept = outlast([](Cluster& cluster) {
    for (int outage = 0; outage < 20; ++outage, cluster.run_for(100ms)) {
      Trap& link = cluster.trap(with_clients());
      cluster.run_for(800ms);
      link.lift();
    }
  });
  KNOWN_ISSUE(kept);
}

}  // namespace
}  // namespace tidelock::sim
