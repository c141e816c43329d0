// While stamps are many, the sequencer sends them to a majority, and followers relay them.
#include <gmock/gmock.h>

#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

Plan relaying(Plan plan = {}) {
  plan.settings.relay_above_bytes_per_second = 16 << 10;
  plan.weather.delay = 500us;
  return logging_reads(plan);
}

// A call every 250 us, and where its stamps went.
class Stream {
 public:
  explicit Stream(Cluster& cluster) : cluster_(cluster) {
    for (int i = 0; i < 200; ++i) cluster.add_client();
    cluster.trap({[this](const Packet& packet) {
      if (packet.between_servers()) see(packet, *wire::decode<Message>(*packet.bytes));
      return false;
    }});
    run_for(200ms);
  }
  Stream(const Stream&) = delete;

  // Returns the longest time in which no call ended.
  Duration run_for(Duration time) {
    const TrueTime began = ended_at_ = cluster_.world().now();
    const Slot before = cluster_.sequencer().status().stamped;
    copies_ = 0;
    stall_ = {};
    for (; cluster_.world().now() < began + time; cluster_.run_for(250us)) {
      ClientHost& client = cluster_.clients()[calls_++ % cluster_.clients().size()];
      client.read(leases::Get{"printer"})->on_end = [this](const Call&) { note_end(); };
    }
    note_end();
    stamps_ = lead(cluster_.sequencer().status().stamped, before);
    return stall_;
  }

  // What the sequencers sent in the last run, with repairs.
  [[nodiscard]] double copies_per_stamp() const { return static_cast<double>(copies_) / stamps_; }
  // In the latest plan.
  [[nodiscard]] std::vector<ReplicaHost*> relayed() const {
    std::vector<ReplicaHost*> all;
    for (ReplicaHost& replica : cluster_.replicas()) {
      if (relays_[replica.index()]) all.push_back(&replica);
    }
    return all;
  }
  [[nodiscard]] ReplicaHost& relay_of(const ReplicaHost* replica) const {
    return cluster_.replicas()[relays_[replica->index()].value()];
  }

 private:
  void see(const Packet& packet, const Message& message) {
    if (packet.from.kind != Address::Kind::kSequencer) return;
    copies_ += std::holds_alternative<Stamp>(message);
    if (const auto* plan = std::get_if<RelayPlan>(&message)) relays_ = plan->relays;
  }
  void note_end() {
    const TrueTime now = cluster_.world().now();
    stall_ = std::max(stall_, now - std::exchange(ended_at_, now));
  }

  Cluster& cluster_;
  std::size_t calls_ = 0;
  std::uint64_t stamps_ = 0;
  std::uint64_t copies_ = 0;
  Relays relays_{};
  TrueTime ended_at_{};
  Duration stall_{};
};

void expect_to_keep_up(Cluster& cluster, const ReplicaHost& replica) {
  EXPECT_LT(lead(cluster.sequencer().status().stamped, replica.status().durable), 30);
}

TEST(Relays, AMajorityGetsCopiesAndNobodyAsksForMore) {
  for (const std::uint8_t replicas : {3, 5, 7}) {
    Cluster cluster(relaying({.settings = {.group = {replicas}}}));
    const NoFailover no_failover(cluster);
    Stream stream(cluster);
    stream.run_for(1s);
    EXPECT_EQ(stream.copies_per_stamp(), replicas / 2 + 1);
    for (const ReplicaHost& replica : cluster.replicas()) expect_to_keep_up(cluster, replica);
  }
}

TEST(Relays, LostDatagramsCostFewCopies) {
  Cluster cluster(relaying({.weather = {.jitter = 200us, .loss = 0.01}}));
  const NoFailover no_failover(cluster);
  Stream stream(cluster);
  stream.run_for(2s);
  EXPECT_LT(stream.copies_per_stamp(), 3.3);
}

TEST(Relays, EachReplicaGetsItsCopyOnceStampsAreFew) {
  Cluster cluster(relaying());
  Stream stream(cluster);
  ASSERT_EQ(stream.relayed().size(), 2);
  cluster.run_for(2s);
  const std::uint64_t relayed = cluster.count(Event::kStampRelayed);
  cluster.await(cluster.add_client().acquire("scanner"));
  EXPECT_THAT(stream.relayed(), testing::IsEmpty());
  EXPECT_EQ(cluster.count(Event::kStampRelayed), relayed);
}

TEST(Relays, NothingIsRelayedBeforeFinalizeOrOverIpMulticast) {
  for (const Plan& plan :
       {Plan{.disks_version = kVersion4}, Plan{.settings = {.has_ip_multicast = true}}}) {
    Cluster cluster(relaying(plan));
    const Trap& plans = cluster.trap(carrying<RelayPlan>());
    Stream stream(cluster);
    stream.run_for(100ms);
    EXPECT_EQ(stream.copies_per_stamp(), 5);
    EXPECT_FALSE(plans.sprung());
  }
}

// The link may be full, so the dead must not take a copy either.
TEST(Relays, TheLossOfRelaysIsNoOutageAndAddsNoCopies) {
  for (const std::size_t lost : {1, 2}) {
    Cluster cluster(relaying());
    const NoFailover no_failover(cluster);
    Stream stream(cluster);
    const std::vector<ReplicaHost*> relayed = stream.relayed();
    for (std::size_t i = 0; i < lost; ++i) cluster.trap(touching(stream.relay_of(relayed.at(i))));
    EXPECT_LT(stream.run_for(100ms), lost == 1 ? 4ms : 12ms);

    stream.run_for(500ms);
    EXPECT_EQ(stream.copies_per_stamp(), 3);
    for (const ReplicaHost* replica : relayed) expect_to_keep_up(cluster, *replica);
  }
}

TEST(Relays, ARelayWithASlowDiskLosesItsJob) {
  Cluster cluster(relaying());
  Stream stream(cluster);
  ReplicaHost& relay = stream.relay_of(stream.relayed().at(0));
  relay.slow_disk(30ms);
  stream.run_for(200ms);
  EXPECT_THAT(stream.relayed(), testing::Contains(&relay));
}

TEST(Relays, AReplicaThatCannotHearItsRelayAsksTheSequencer) {
  Cluster cluster(relaying());
  const NoFailover no_failover(cluster);
  Stream stream(cluster);
  const ReplicaHost& replica = *stream.relayed().at(0);
  cluster.trap(to(replica) && !from(cluster.sequencer()));
  stream.run_for(500ms);
  EXPECT_NEAR(stream.copies_per_stamp(), 4, 0.1);
  expect_to_keep_up(cluster, replica);
}

TEST(Relays, ARelayedReplicaThatIsElectedGetsItsOwnCopy) {
  Cluster cluster(relaying());
  Stream stream(cluster);
  const std::vector<ReplicaHost*> relayed = stream.relayed();
  cluster.trap(carrying<StartViewChange>() && !from(*relayed.at(0), *relayed.at(1)));
  const NoFailover one_election(cluster, {Reason::kLeaderSilent});
  cluster.trap(touching(cluster.leader(), stream.relay_of(relayed[0])));
  stream.run_for(1s);
  ASSERT_THAT(relayed, testing::Contains(&cluster.leader()));

  stream.run_for(200ms);
  EXPECT_EQ(stream.copies_per_stamp(), 3);
  EXPECT_THAT(stream.relayed(), testing::Not(testing::Contains(&cluster.leader())));
  EXPECT_EQ(cluster.count(Event::kNoOpDecided), 0);
}

// Replicas judge a sequencer by whom it reaches, so a relayed stamp must not pass for its own.
TEST(Relays, TheSequencerReachesThoseThatHearItWhoeverBringsTheirStamps) {
  Cluster cluster(relaying());
  Stream stream(cluster);
  const std::vector<ReplicaHost*> relayed = stream.relayed();
  cluster.trap(from(cluster.sequencer()) && to(*relayed.at(0)));
  stream.run_for(1500ms);
  EXPECT_FALSE(cluster.sequencer().status().reaches[relayed[0]->index()]);
  EXPECT_TRUE(cluster.sequencer().status().reaches[relayed.at(1)->index()]);
  expect_to_keep_up(cluster, *relayed[0]);
}

}  // namespace
}  // namespace tidelock::sim
