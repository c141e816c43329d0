#pragma once

#include <algorithm>
#include <deque>
#include <span>
#include <string>
#include <vector>

#include "base/entropy.h"
#include "protocol/wal.h"
#include "storage/frame.h"
#include "storage/segment_pool.h"
#include "storage/wal_end.h"
#include "storage/wal_index.h"

namespace tidelock::storage {

struct LastWrite;

// Appends frames, one disk write at a time, and moves the marker behind them.
class WalWriter final : public nopaxos::Wal {
 public:
  // `files` are all the WAL's files, in use or not.
  WalWriter(Disk& disk, const Owner& owner, const Layout& layout, Entropy entropy, WalEnd end,
            std::vector<std::string> files);

  // The first write of a run, which waits for the disk.
  void open(const nopaxos::HardState& hard_state, nopaxos::Slot last, nopaxos::Slot snapshot);
  // Readies the files that the WAL does not use, and the unwritten rest of the one it does. Those
  // from `before_incident` are not reused while the disk is lost, since it may go back to them.
  void prepare(const std::vector<std::string>& unused, std::vector<std::string> before_incident);
  // The last writes of a run on a lost disk, which wait for the disk. They replace its log by
  // `entries`, which follow the published `snapshot`, and then give the disk back its trust.
  void restore(const LastWrite& write, nopaxos::Slot snapshot,
               std::span<const nopaxos::LoggedEntry* const> entries);
  [[nodiscard]] bool is_lost() const { return trust_ == nopaxos::Trust::kLost; }
  void poll(double scale);  // See Layout::scale_for().
  [[nodiscard]] nopaxos::WriteNumber begun() const { return end_.write; }
  [[nodiscard]] WalIndex& archive() { return index_; }
  // Later writes go to segments that a release below `version` refuses. That release would take
  // an entry which it cannot decode for a torn write, and forget it.
  void raise_version(nopaxos::ClusterVersion version) { version_ = std::max(version_, version); }

  [[nodiscard]] const std::deque<Segment>& segments() const { return end_.segments; }
  [[nodiscard]] const std::deque<std::string>& spares() const { return pool_.spares(); }
  [[nodiscard]] std::uint64_t file_bytes() const { return pool_.bytes(); }  // Spares included.
  // Zeroes the file's header, unless the file is no longer a spare.
  void blank_spare(const std::string& file);
  // Drops every present segment as soon as a snapshot or later writes hold all that it does. No
  // write may be under way.
  void replace_files();
  [[nodiscard]] bool is_replacing_files() const;
  // While the snapshot is damaged, no segment is dropped: it may have the only copy of an entry.
  void set_snapshot_damaged(bool damaged) { snapshot_is_damaged_ = damaged; }

  [[nodiscard]] bool ready() const override { return in_flight_.empty(); }
  nopaxos::WriteNumber write(const nopaxos::HardState& hard_state, nopaxos::Slot keep,
                             std::span<const nopaxos::LoggedEntry* const> entries) override;
  void set_vouchers(const nopaxos::ReplicaSet& vouchers) override { vouchers_ = vouchers; }
  [[nodiscard]] nopaxos::WriteNumber synced() const override { return synced_; }
  void trim(nopaxos::Slot slot) override;
  [[nodiscard]] nopaxos::WalSpace space() const override;
  [[nodiscard]] std::optional<nopaxos::Slot> damaged_through() const override;

 private:
  using Entries = std::span<const nopaxos::LoggedEntry* const>;
  struct InFlight {
    Ticket ticket;
    Marker marker;
    nopaxos::Slot keep;
    SegmentNumber segment;  // Where its last frame is.
    bool verified = false;  // Otherwise it does not move the marker.
  };

  struct Unsynced {
    nopaxos::WriteNumber write;
    WalIndex::Extent frame;
  };

  // Takes as many entries as fit the segment off `entries`, and moves `head.keep` past them.
  DiskWrite next_frame(FrameHead& head, Entries& entries);
  // Likewise, but `most` at most, and in the present segment.
  DiskWrite append_frame(FrameHead& head, Entries& entries, std::size_t most, bool compress);
  void write_segment_now(FrameHead& head, Entries& entries);  // A new one, as full as it gets.
  void start_segment();
  void raise_version_for(Entries entries);
  void set_trust(nopaxos::Trust trust);
  [[nodiscard]] Marker marker_for(
      const nopaxos::HardState& hard_state) const;  // Of the last write.
  void note_log(const nopaxos::Prefix& tip, nopaxos::Slot committed);
  void note_synced_end();
  void count_trimmed_segments();
  [[nodiscard]] bool replacement_needs_segment() const;
  [[nodiscard]] bool has_room(std::size_t bytes) const;

  Disk& disk_;
  Owner owner_;
  Layout layout_;
  Entropy entropy_;
  Run run_;
  WalEnd end_;
  SegmentPool pool_;
  WalIndex index_;
  std::deque<Unsynced> unsynced_;
  std::deque<Segment> retired_;  // They have left the WAL, but the index may still need them.
  double scale_ = 1;

  nopaxos::ClusterVersion version_ = nopaxos::kVersion1;
  nopaxos::Trust trust_ = nopaxos::Trust::kLost;  // In the latest write.
  // The first segment after damage goes on from before the hole, so only its header shows that it
  // is the newest. The disk's trust must not depend on that, and so returns in a segment of its
  // own.
  bool follows_damage_ = false;
  nopaxos::ReplicaSet vouchers_{};
  std::deque<InFlight> in_flight_;
  nopaxos::WriteNumber synced_;
  SegmentNumber marked_segment_;  // Holds the write that the marker names, so it must stay.
  SegmentNumber synced_oldest_;   // Where a restart would begin to read.
  nopaxos::MarkedLog log_;        // After the latest write that had entries, in any run.
  nopaxos::Slot trimmed_;
  bool snapshot_is_damaged_ = false;
  nopaxos::Slot last_;                 // Of the log, after the latest write.
  nopaxos::Slot highest_{UINT64_MAX};  // No segment's `highest` is later.
  std::size_t trimmed_segments_ = 0;   // At the front. The next segment's header will free them.
  SegmentNumber replaced_;             // This and all earlier ones are to go.
  nopaxos::Slot replaced_through_;     // Later segments hold all the log after this slot.
  Bytes encoded_;                      // Kept for its capacity.
};

}  // namespace tidelock::storage
