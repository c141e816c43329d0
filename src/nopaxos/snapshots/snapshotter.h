#pragma once

#include <optional>

#include "nopaxos/normal/executor.h"

namespace tidelock::nopaxos {

// Takes this replica's snapshots, and trims the log behind them.
class Snapshotter {
 public:
  Snapshotter(Context& context, LogStore& log_store, Executor& executor, SnapshotStore& snapshots);

  // `yield` leaves the store to a snapshot that is being fetched. Call it before the executor, so
  // that it sees a state that is out of step before that state is rebuilt.
  void advance(bool yield);
  // Keeps `lent_bytes` before the latest snapshot, on top of the usual tail.
  void trim(std::uint64_t lent_bytes);
  // Takes one soon, however short the log is, unless one is under way.
  void hurry() { hurried_ = hurried_ || stage_ == Stage::kIdle; }

  // Publishes `state` as the snapshot of `prefix`, unless another is being published.
  void publish_instead(const Prefix& prefix, ByteView state);

  // Whether a new snapshot could be published at once, without waiting for a quorum or a fetch.
  [[nodiscard]] bool can_take_one() const;
  // Whether a snapshot is under way that needs nothing but the disk.
  [[nodiscard]] bool writing() const {
    return stage_ == Stage::kWriting || stage_ == Stage::kPublishing;
  }

 private:
  enum class Stage { kIdle, kWriting, kAwaitingSync, kPublishing };

  [[nodiscard]] bool mends_damage() const;
  [[nodiscard]] bool is_due() const;
  [[nodiscard]] std::uint64_t unscaled_threshold() const;
  [[nodiscard]] bool last_is_old() const;
  [[nodiscard]] bool has_turn(Duration round) const;
  void begin();
  void write_some();
  void draw_threshold();

  Context& context_;
  LogStore& log_store_;
  Executor& executor_;
  SnapshotStore& snapshots_;
  Stage stage_ = Stage::kIdle;
  Prefix draft_;
  ClusterConfig draft_config_;
  bool hurried_ = false;
  bool yielding_ = false;
  std::uint64_t threshold_ = 0;
  std::optional<Instant> began_at_;  // The last snapshot, or else this state.
  std::uint64_t written_at_last_ = 0;
  std::uint64_t extra_weight_at_last_ = 0;
};

}  // namespace tidelock::nopaxos
