#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <list>
#include <map>
#include <utility>

#include "base/entropy.h"
#include "frontend/backfill.h"
#include "frontend/change_feed.h"
#include "frontend/flow.h"
#include "frontend/pull_shares.h"
#include "frontend/stats.h"
#include "frontend/uplink.h"

namespace tidelock::frontend {

// A stream of changes that a client has pulled from lately. It holds no changes of its own.
struct Watcher {
  using Key = std::pair<nopaxos::ConnectionId, nopaxos::StreamId>;
  enum class Stage : std::uint8_t {
    kIdle,    // A follower answers its pull, or nobody does.
    kReady,   // It waits for its turn to be answered.
    kParked,  // It has been told that there is nothing new.
    kPushed,  // It has been sent changes since then. Its next pull acknowledges them.
  };

  Key key;
  nopaxos::Credential credential;
  ChangeFeed::Topic* topic = nullptr;
  std::list<Watcher*>::iterator in_topic;
  std::list<Watcher*>::iterator in_order;
  Instant expires_at;
  Instant news_at;                                 // When it was last sent changes,
  Duration usual_gap = nopaxos::kLongestPullWait;  // and how far apart those have lately come.

  // Of its latest pull.
  nopaxos::PullNumber pull;
  leases::Revision after;
  std::uint32_t pieces = 0;
  Stage stage = Stage::kIdle;
  bool was_parked = false;
  bool is_queued = false;
  std::uint8_t unacknowledged = 0;  // Periods since the push.
  std::uint32_t unpaid = 0;         // Pieces, of its connection's rate.
  bool is_far_behind = false;       // By more than the one piece that a Backfill gives.
  Bytes backfilled;                 // That piece, until it pulls again.
};

// A frontend's part in streams (docs/internals/streams.md). It answers the pulls for recent changes
// from its ChangeFeed, and pushes new changes to the watchers that have caught up. It passes all
// other pulls to a follower. A client that it refuses, or does not answer, makes an ordinary read.
// That finds another frontend, or says what is wrong. Reads may be logged, so it refuses few
// watchers at once.
class Streams {
 public:
  Streams(const nopaxos::Settings& settings, Uplink& uplink, Outlet& outlet, Entropy entropy)
      : settings_(settings), uplink_(uplink), outlet_(outlet), entropy_(std::move(entropy)) {}

  [[nodiscard]] static bool is_pull(ByteView datagram);
  // False if the datagram is malformed.
  [[nodiscard]] bool on_pull(const nopaxos::Caller& caller, const Account& account,
                             RateLimit& connection_bucket, ByteView datagram, Instant now);
  void on_fetched(const nopaxos::Fetched& fetched, Instant now);
  void advance(nopaxos::Agenda& agenda);

  void drain() { draining_ = true; }
  void add_to(Stats& stats) const;

 private:
  // The watchers that use one key.
  struct Reader {
    std::size_t watchers = 0;
    std::optional<leases::Rights> rights;
    Instant ask_at = Instant::min();  // For its rights, if they are out of date.
    std::deque<Watcher::Key> ready;
  };
  struct Tenant {  // A principal.
    std::size_t watchers = 0;
    RateLimit fetches;
    RateLimit latecomers;
  };

  void watch(const nopaxos::Caller& caller, const nopaxos::Pull& pull,
             const leases::ReadRange& range, Instant now);
  [[nodiscard]] bool repair(Watcher& watcher, const nopaxos::Pull& pull,
                            const leases::ReadRange& range);
  void catch_up(Watcher& watcher, const nopaxos::Pull& pull, Instant now);
  void advance_backfill(nopaxos::Agenda& agenda);
  [[nodiscard]] nopaxos::StreamId backfill_stream() const { return {own_stream_.value ^ 2}; }
  void hold_off(nopaxos::ConnectionId connection, nopaxos::PullId id, Instant now);
  bool pass_on(const nopaxos::Caller& caller, const nopaxos::Pull& pull, Instant now);
  [[nodiscard]] Watcher* add(const Watcher::Key& key, nopaxos::Credential credential,
                             ByteView prefix);
  void remove(Watcher& watcher);
  [[nodiscard]] Watcher* find(const Watcher::Key& key);
  void make_ready(Watcher& watcher);

  void serve_ready(nopaxos::Agenda& agenda);
  std::size_t serve(Watcher& watcher, const Reader& reader, Instant now);
  void repeat_pushes(nopaxos::Agenda& agenda);
  [[nodiscard]] bool knows_rights(const Reader& reader) const;
  void fetch_own(nopaxos::PullNumber number, std::uint32_t pieces, const leases::Query& query);
  void send(nopaxos::ConnectionId to, const nopaxos::Pulled& pulled);
  void send_pieces(nopaxos::ConnectionId to, nopaxos::PullId id);
  [[nodiscard]] leases::Millis pause() const;

  const nopaxos::Settings& settings_;
  Uplink& uplink_;
  Outlet& outlet_;
  Entropy entropy_;
  nopaxos::StreamId own_stream_;  // Random, so that no answer to an earlier process is taken.
  bool draining_ = false;
  RateLimit refusals_;
  PullShares shares_;

  ChangeFeed feed_;
  Backfill backfill_;
  absl::node_hash_map<Watcher::Key, Watcher> watchers_;
  std::list<Watcher*> order_;  // By their latest pulls.
  std::map<nopaxos::Credential, Reader> readers_;
  std::deque<nopaxos::Credential> turns_;  // Of the readers that have watchers ready.
  absl::flat_hash_map<leases::PrincipalId, Tenant> tenants_;

  struct Push {
    Instant due_at;
    Watcher::Key key;
    nopaxos::PullNumber pull;
  };
  std::deque<Push> pushes_;
  std::size_t woken_ = 0;  // Watchers, since the feed last came to rest.

  std::uint64_t pieces_sent_ = 0;
  std::uint64_t pushes_repeated_ = 0;
  std::vector<Bytes> pieces_;  // These two are kept for their capacity.
  Bytes datagram_;
};

}  // namespace tidelock::frontend
