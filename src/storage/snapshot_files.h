#pragma once

#include <algorithm>
#include <deque>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/entropy.h"
#include "storage/layout.h"
#include "storage/snapshot_file.h"

namespace tidelock::storage {

// Snapshots take turns in a few files, usually two. Writing the header publishes one, so nothing is
// ever renamed or deleted, which would make the WAL's syncs wait for the file system.
class SnapshotFiles final : public nopaxos::SnapshotStore {
 public:
  // Finds the newest snapshot that is whole.
  SnapshotFiles(Disk& disk, const Owner& owner, const Layout& layout, Entropy entropy,
                const Shelf<SnapshotHeader>& shelf);

  // The files that claimed to hold a newer one.
  [[nodiscard]] const std::vector<std::string>& corrupt() const { return corrupt_; }
  void number_above(SnapshotNumber number) { number_ = std::max(number_, number); }
  // In a file of its own, since a draft may be under way. It is latest() only after a restart.
  void publish_now(const nopaxos::Prefix& prefix, ByteView contents);
  void poll();
  [[nodiscard]] bool is_awaited() const { return awaited_; }
  [[nodiscard]] std::vector<std::string> spares() const;  // The files that a draft may overwrite.
  // Zeroes the file's header, unless the file is no longer a spare.
  void blank_spare(const std::string& file);

  [[nodiscard]] std::shared_ptr<nopaxos::Snapshot> latest() override { return latest_; }
  void note_damage() override { damaged_ = true; }
  [[nodiscard]] bool is_damaged() const override { return damaged_; }
  [[nodiscard]] double scale_for(std::uint64_t size) const override {
    return layout_.scale_for(size);
  }
  void begin(const nopaxos::Prefix& prefix) override;
  [[nodiscard]] bool ready() const override;
  void append(ByteView piece) override;
  void expedite() override { awaited_ = true; }
  void publish() override;
  [[nodiscard]] bool publishing() const override { return publishing_; }

 private:
  // Its bytes pass through these members in order.
  struct Draft {
    Found<SnapshotHeader> found;  // Its size counts what has left `appended`.
    nopaxos::ClusterVersion version = nopaxos::kVersion1;
    Bytes appended;  // Less than one write.
    std::deque<std::future<StoredPieces>> compressing;
    Bytes unwritten;  // Less than a page.
    std::uint64_t written_to = kPage;

    std::vector<std::uint32_t> piece_sizes;
    bool compressed = false;
    bool finished = false;  // Its header has been submitted.
  };

  void make_latest(std::shared_ptr<SnapshotFile> snapshot);
  [[nodiscard]] std::string idle_file();
  [[nodiscard]] std::size_t bytes_per_write() const;
  void store_appended();
  void write(StoredPieces pieces);
  void advance_draft();

  Disk& disk_;
  Owner owner_;
  Layout layout_;
  Entropy entropy_;
  std::vector<std::string> files_;
  std::vector<std::string> corrupt_;
  SnapshotNumber number_;  // The highest in use.
  std::shared_ptr<SnapshotFile> latest_;
  bool damaged_ = false;
  std::vector<std::weak_ptr<SnapshotFile>> open_;  // Their files must not be reused.

  std::optional<Draft> draft_;
  bool publishing_ = false;
  bool awaited_ = false;
  Ticket submitted_;
  Ticket finished_;
};

}  // namespace tidelock::storage
