#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "leases/streams/puller.h"

namespace tidelock::frontend {

struct Watcher;

// Follows the committed changes once for all of a frontend's watchers, and keeps the last few
// seconds of them, filed by the prefixes that are watched. It does nothing while no prefix is.
class ChangeFeed {
 public:
  // The first few bytes of some watched prefixes. The follower sends only such names' changes.
  struct Root {
    std::size_t topics = 0;
    std::optional<leases::Revision> followed_after;
  };

  // A watched prefix.
  struct Topic {
    struct Entry {
      leases::Revision revision;
      ByteView record;  // Valid unless the feed has evicted that revision.
    };

    ByteView prefix;
    Root* root = nullptr;
    leases::Revision kept_after;
    std::vector<Entry> entries;
    std::list<Watcher*> watchers;  // For the feed's owner.
    bool has_news = false;
  };

  using Send = absl::FunctionRef<void(nopaxos::PullNumber, std::uint32_t pieces, leases::ReadFeed)>;

  Topic& follow(ByteView prefix);
  void unfollow(const Topic& topic);

  // Sends the pulls that are due, and returns when to call again.
  Instant advance(Instant now, Send send);
  // Once it has caught up, it asks again after `rest`.
  void receive(const nopaxos::Pulled& pulled, Duration rest, Instant now);
  // Calls `visit` with each topic that has had a change since the last call.
  void take_news(absl::FunctionRef<void(Topic&)> visit);

  // Whether it has all of the topic's changes after that revision, up to position().
  [[nodiscard]] bool covers(Topic& topic, leases::Revision after) const;
  // It must cover them. Returns whether there were any.
  static bool read(const Topic& topic, leases::Revision after, leases::Revision through,
                   leases::PieceWriter& out);

  [[nodiscard]] leases::Revision position() const { return position_; }
  // Of a state at or after position().
  [[nodiscard]] leases::RightsDigest rights() const { return rights_; }
  [[nodiscard]] Instant moved_at() const { return moved_at_; }  // Or caught up, or began.
  [[nodiscard]] Duration timeout() const { return puller_.timeout(); }

 private:
  struct Block {
    leases::Revision through;
    Instant came_at;
    std::size_t cost = 0;  // In bytes, with the entries that point into it.
    Bytes records;
  };

  void start_over();
  void file(leases::Piece piece, Instant now);
  void evict(Instant now);
  void trim(Topic& topic) const;

  std::map<Bytes, Root, std::less<>> roots_;
  absl::node_hash_map<Bytes, Topic> topics_;
  absl::btree_map<std::size_t, std::size_t> lengths_;  // How many topics' prefixes have each.
  std::vector<Topic*> with_news_;

  leases::Puller puller_;
  leases::Revision position_;
  leases::RightsDigest rights_;
  leases::Revision rights_at_;
  Instant moved_at_ = kNever;
  std::deque<Block> blocks_;
  std::size_t cost_ = 0;
  leases::Revision evicted_;
};

}  // namespace tidelock::frontend
