#pragma once

#include <boost/container/deque.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "nopaxos/log_archive.h"
#include "nopaxos/state/spare_entries.h"
#include "protocol/wal.h"

namespace tidelock::nopaxos {

// A log in memory: a prefix that has been trimmed away, then entries with no gap.
class Log {
 public:
  explicit Log(const Prefix& base = {}, ClusterConfig config = {})
      : base_(base), configs_{{base.mark.slot, std::move(config)}} {}

  [[nodiscard]] const Prefix& base() const { return base_; }
  [[nodiscard]] const Prefix& tip() const;
  [[nodiscard]] Slot trimmed() const { return base_.mark.slot; }
  [[nodiscard]] Slot end() const { return trimmed() + entries_.size(); }
  [[nodiscard]] const Session& session() const { return tip().session; }
  // The latest configuration, committed or not, and a slot at which it is in force: that of its
  // entry, unless it came with the base.
  [[nodiscard]] const ClusterConfig& config() const { return configs_.back().config; }
  [[nodiscard]] Slot config_slot() const { return configs_.back().from; }
  [[nodiscard]] const ClusterConfig& config_at(Slot slot) const;  // From trimmed() on.
  [[nodiscard]] bool needs_lift() const { return config().version < kOldestServedVersion; }
  // Whether its base or any of its entries is from before the cluster's first configuration.
  [[nodiscard]] bool holds_version_1_state() const;

  [[nodiscard]] const LoggedEntry* find(Slot slot) const;  // Null too if it has been evicted.
  // For a caller that goes through old entries in order, and has come to `slot`.
  void prefetch_after(Slot slot) const { prefetch_row(find(slot + kAhead)); }
  // Like find(), but it reads an evicted entry back, and gives null until that has come. The entry
  // lasts until the next call. If the WAL is damaged there, a peer gets null, since a snapshot will
  // serve it too. The executor cannot go on, so it gets an Error.
  enum class Reader { kPeer, kExecutor };
  [[nodiscard]] const Entry* recall(Slot slot, Reader reader = Reader::kPeer) const;
  // The last slot that recall() has found damaged. A snapshot must replace the log up to there.
  [[nodiscard]] Slot last_damaged() const { return last_damaged_; }
  [[nodiscard]] const Prefix& prefix(Slot slot) const;  // From trimmed() to end().
  [[nodiscard]] bool holds(Mark mark) const;
  // The memory that the entries after `slot` take, or took before they were evicted.
  [[nodiscard]] std::uint64_t bytes_after(Slot slot) const;
  [[nodiscard]] std::vector<Slot> noops_after(Slot slot, std::size_t at_most) const;

  void append(Entry entry);
  void append_batch(ByteView batch);                             // As a Stamped.
  void append(const ArchivedEntry& entry, LogArchive& archive);  // As if it were then evicted.
  // Removes the entries after `keep`, and returns them.
  std::vector<Entry> truncate(Slot keep);
  void trim_one();
  // Frees a committed entry, which `archive` can read back.
  void evict(Slot slot, LogArchive& archive);

 private:
  static constexpr std::uint64_t kAhead = 4;

  struct Held {
    Prefix prefix;
    std::uint64_t bytes_before = 0;
    // Null once it is evicted. Any entry has room for a whole configuration, so it is kept apart.
    std::unique_ptr<LoggedEntry> logged;
  };

  struct Configured {
    Slot from;
    ClusterConfig config;
  };

  // Small blocks would lie between the batches in the heap, and keep the freed ones from merging.
  using LargeBlocks = boost::container::deque_options_t<boost::container::block_size<256>>;

  Prefix base_;
  std::deque<Configured> configs_;  // The base's, and then those among the entries.
  boost::container::deque<Held, void, LargeBlocks> entries_;
  SpareEntries spares_;
  std::deque<Slot> noops_;
  std::uint64_t bytes_ = 0;  // Of every entry, trimmed ones included.
  LogArchive* archive_ = nullptr;
  mutable Slot last_damaged_;
};

}  // namespace tidelock::nopaxos
