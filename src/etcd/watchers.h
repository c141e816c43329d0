#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <list>
#include <memory>
#include <span>
#include <vector>

#include "etcd/mirror.h"

namespace tidelock::etcd {

// A cursor in the mirror's history. Its callbacks may add and remove watchers.
class Watcher {
 public:
  using Changes = std::span<const Version* const>;

  Watcher(KeyRange keys, Revision start) : keys_(std::move(keys)), next_(start) {}
  virtual ~Watcher() = default;

  [[nodiscard]] virtual bool has_room() const { return true; }
  // Returns how many it has taken, which must end with a revision. The rest come again.
  virtual std::size_t take(Changes changes) = 0;
  virtual void on_compacted() = 0;  // The mirror lacks its next change. It has been removed.

  // Whether it has seen exactly the changes up to that revision, which the others have been shown.
  [[nodiscard]] bool is_at(Revision revision) const {
    return state_ == State::kCurrent && next_ <= revision.next();
  }

 private:
  friend class Watchers;
  enum class State : std::uint8_t { kNew, kCurrent, kBehind, kRemoved };

  KeyRange keys_;
  Revision next_;  // It wants no earlier change. This moves only when it is behind.
  State state_ = State::kNew;
  std::vector<const Version*> news_;
};

// Gives each watcher its changes, once and in order. It keeps no queue for a slow one.
class Watchers {
 public:
  using Pointer = std::shared_ptr<Watcher>;

  explicit Watchers(const Mirror& mirror) : mirror_(mirror) {}

  void add(const Pointer& watcher);
  void remove(const Pointer& watcher);
  // Brings the current watchers to the mirror's revision.
  void show_news();
  // After that, it does a share of the work for those that are behind. True if it could do more.
  [[nodiscard]] bool help_laggards();

 private:
  void fall_behind(const Pointer& watcher, Revision next);
  [[nodiscard]] Revision gather(Watcher::State state, Revision from, std::size_t most);
  void gather_versions(const Pointer& watcher);
  void deliver();

  const Mirror& mirror_;
  Revision shown_;  // To the current watchers.
  // By the longest prefix that all of a watcher's keys have. A change tries each length in use.
  absl::flat_hash_map<Bytes, absl::flat_hash_set<Pointer>> by_stem_;
  absl::btree_map<std::size_t, std::size_t> stems_by_length_;
  std::list<Pointer> behind_;  // They take turns.
  std::vector<Pointer> with_news_;
};

}  // namespace tidelock::etcd
