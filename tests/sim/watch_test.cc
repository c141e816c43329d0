// Watches and elections, through failures.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using leases::Change;

std::shared_ptr<client::Bookmark> follow(leases::Request request) {
  return std::make_shared<client::Bookmark>(client::Bookmark{std::move(request), 10ms});
}

std::vector<Change> changes_of(const CallPtr& call) {
  std::vector<Change> changes;
  leases::for_each_record(call->as<leases::Piece>()->records, [&](ByteView record) {
    wire::Cursor in(record);
    wire::get(in, changes.emplace_back());
  });
  return changes;
}

TEST(Watch, NeverShowsAGrantThatADeposedLeaderOnlySpeculated) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  ClientHost& watcher = cluster.add_client();
  cluster.await(ada.acquire("scanner"));
  leases::ReadRange bookmark{.prefix = "p"};
  cluster.await(watcher.next(bookmark, 0s));
  const CallPtr news = watcher.next(bookmark);

  // The leader alone hears Ada, and answers the watcher's reads from a state in which she has won.
  ReplicaHost& leader = cluster.leader();
  for (std::size_t i = 0; i < 4; ++i) cluster.trap(to(cluster.follower(i)) && stamp_of("Ada!"));
  const SingleAttempt attempt(cluster, ada, "Ada!");
  cluster.run_for(25ms);
  EXPECT_FALSE(news->ended());
  leader.crash();
  run_until_deposed(cluster, leader);

  ASSERT_TRUE(cluster.await(cluster.add_client().acquire("printer", {.value = "Bob"}))->granted());
  EXPECT_EQ(changes_of(cluster.await(news)).at(0).value, "Bob");
}

TEST(Watch, ResumesFromSnapshotsAfterEveryReplicaHasRestarted) {
  Cluster cluster({.settings = {.snapshot_after_bytes = 1, .log_tail_bytes = 0}});
  ClientHost& ada = cluster.add_client();
  leases::ReadRange bookmark;
  cluster.await(ada.next(bookmark, 0s));
  cluster.await(ada.acquire("printer", {.ttl = 100ms}));
  cluster.run_for(500ms);
  for (ReplicaHost& replica : cluster.replicas()) replica.crash();
  cluster.heal();

  const CallPtr news = cluster.await(ada.next(bookmark));
  const std::vector<Change> changes = changes_of(news);
  ASSERT_EQ(changes.size(), 2);
  EXPECT_EQ(changes[1].kind, Change::Kind::kExpired);
}

TEST(Watch, AWatcherThatIsSeveralPagesBehindMissesNoChange) {
  constexpr std::size_t kChanges = 200;
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  leases::ReadRange bookmark;
  cluster.await(ada.next(bookmark, 0s));
  for (std::size_t i = 0; i < kChanges; ++i) {
    cluster.await(ada.acquire(std::to_string(i), {.value = Bytes(200, 'v')}));
  }

  for (std::size_t seen = 0; seen < kChanges;) {
    const CallPtr page = cluster.await(ada.next(bookmark));
    ASSERT_LT(changes_of(page).size(), kChanges);
    for (const Change& change : changes_of(page)) {
      ASSERT_EQ(change.name, std::to_string(seen++));
    }
  }
}

TEST(Election, ACandidateOutwaitsTheLongestWaitAndSucceedsALeaderThatIsCutOff) {
  Cluster cluster({.limits = {.max_wait = 1s}});
  const Wish term{.ttl = 1s, .wait = client::kForever, .auto_renew = true};
  ClientHost& ada = cluster.add_client();
  ClientHost& bob = cluster.add_client();
  const CallPtr first = cluster.await(ada.acquire("chief", term));
  const CallPtr second = bob.acquire("chief", term);
  const auto observer = follow(leases::Get{"chief"});
  cluster.await(bob.next(observer));
  const CallPtr news = bob.next(observer);

  cluster.leader().crash();
  cluster.run_for(3s);
  EXPECT_FALSE(second->ended() || news->ended());

  cluster.trap(from(ada));
  ASSERT_TRUE(cluster.await(second)->granted());
  EXPECT_FALSE(ada.is_valid(*first));
  EXPECT_TRUE(cluster.await(news)->as<leases::Lease>());
}

}  // namespace
}  // namespace tidelock::sim
