#include "storage/snapshot_files.h"

#include <algorithm>

#include "base/check.h"

namespace tidelock::storage {

SnapshotFiles::SnapshotFiles(Disk& disk, const Owner& owner, const Layout& layout, Entropy entropy,
                             const Shelf<SnapshotHeader>& shelf)
    : disk_(disk),
      owner_(owner),
      layout_(layout),
      entropy_(std::move(entropy)),
      files_(shelf.files),
      number_(shelf.highest_number()) {
  for (auto found = shelf.found.rbegin(); found != shelf.found.rend() && !latest_; ++found) {
    auto snapshot = std::make_shared<SnapshotFile>(disk_, *found);
    if (snapshot->verify()) {
      make_latest(std::move(snapshot));
    } else {
      corrupt_.push_back(found->file);
    }
  }
}

void SnapshotFiles::poll() {
  finished_ = disk_.finished(Lane::kSnapshot);
  if (draft_) advance_draft();
  if (!publishing_ || !draft_->finished || finished_ < submitted_) return;
  make_latest(std::make_shared<SnapshotFile>(disk_, draft_->found, draft_->piece_sizes));
  draft_.reset();
  publishing_ = awaited_ = false;
}

void SnapshotFiles::begin(const nopaxos::Prefix& prefix) {
  check(!publishing_, "a draft does not begin while another is being published");
  draft_ = {.found = {idle_file(),
                      {.number = ++number_,
                       .prefix = prefix,
                       .piece_bytes = static_cast<std::uint32_t>(layout_.piece_bytes),
                       .salt = {entropy_()}}}};
}

bool SnapshotFiles::ready() const {
  const std::size_t compressing = draft_ ? draft_->compressing.size() : 0;
  return lead(submitted_, finished_) + compressing < layout_.max_queued_pieces;
}

void SnapshotFiles::append(ByteView piece) {
  check(draft_ && !publishing_, "only a draft is appended to");
  while (!piece.empty()) {
    const std::size_t capacity = bytes_per_write();
    Bytes& appended = draft_->appended;
    const ByteView part = piece.substr(0, capacity - appended.size());
    appended.reserve(capacity);
    appended.append(part);
    piece.remove_prefix(part.size());
    if (appended.size() == capacity) store_appended();
  }
}

void SnapshotFiles::publish() {
  check(draft_ && !publishing_, "only a draft is published");
  if (!draft_->appended.empty()) store_appended();
  publishing_ = true;
  advance_draft();
}

void SnapshotFiles::publish_now(const nopaxos::Prefix& prefix, ByteView contents) {
  check(!publishing_, "snapshots are published in the order of their numbers");
  const SnapshotHeader header{.number = ++number_,
                              .prefix = prefix,
                              .size = contents.size(),
                              .piece_bytes = static_cast<std::uint32_t>(layout_.piece_bytes),
                              .salt = {entropy_()}};
  write_snapshot_now(disk_, owner_, {unused_name(kSnapshotFile, files_), header}, contents);
}

void SnapshotFiles::make_latest(std::shared_ptr<SnapshotFile> snapshot) {
  latest_ = std::move(snapshot);
  damaged_ = false;
  open_.push_back(latest_);
}

std::string SnapshotFiles::idle_file() {
  std::erase_if(open_, [](const auto& snapshot) { return snapshot.expired(); });
  for (const std::string& file : files_) {
    const auto uses_it = [&](const auto& snapshot) { return snapshot.lock()->file() == file; };
    if (std::ranges::none_of(open_, uses_it)) return file;
  }
  return files_.emplace_back(unused_name(kSnapshotFile, files_));
}

std::vector<std::string> SnapshotFiles::spares() const {
  std::vector<std::string> files = files_;
  if (draft_) std::erase(files, draft_->found.file);
  for (const auto& each : open_) {
    if (const auto snapshot = each.lock()) std::erase(files, snapshot->file());
  }
  return files;
}

// The lane puts this write before those of any draft that takes the file.
void SnapshotFiles::blank_spare(const std::string& file) {
  if (std::ranges::count(spares(), file) == 0) return;
  submitted_ =
      disk_.submit(Lane::kSnapshot, {file, 0, Bytes(kHeaderBytes, '\0'), Sync::kThisWrite});
}

std::size_t SnapshotFiles::bytes_per_write() const {
  const std::uint64_t size = std::max(draft_->found.header.size, latest_ ? latest_->size() : 0);
  return Layout::pieces_per_write(scale_for(size)) * piece_capacity(draft_->found.header);
}

void SnapshotFiles::store_appended() {
  Draft& draft = *draft_;
  SnapshotHeader& header = draft.found.header;
  const std::uint64_t index = header.size / piece_capacity(header);
  if (index == 0) draft.version = nopaxos::snapshot_version(draft.appended);
  header.size += draft.appended.size();
  const bool is_large = std::max(scale(), scale_for(header.size)) > 1;
  draft.compressed = draft.compressed || (is_large && draft.version >= nopaxos::kVersion2);
  if (!draft.compressed) {
    write(store_pieces(header, index, draft.appended, /*compress=*/false));
    return draft.appended.clear();
  }
  draft.compressing.push_back(
      disk_.read_later([header, index, contents = std::exchange(draft.appended, {})] {
        return store_pieces(header, index, contents, /*compress=*/true);
      }));
  advance_draft();
}

void SnapshotFiles::write(StoredPieces pieces) {
  Draft& draft = *draft_;
  draft.piece_sizes.insert(draft.piece_sizes.end(), pieces.sizes.begin(), pieces.sizes.end());
  Bytes& bytes = pieces.bytes.insert(0, draft.unwritten);
  const std::size_t filled = bytes.size() / kPage * kPage;
  draft.unwritten = bytes.substr(filled);
  if (filled == 0) return;
  bytes.resize(filled);
  submitted_ =
      disk_.submit(Lane::kSnapshot, {draft.found.file, draft.written_to, std::move(bytes)});
  draft.written_to += filled;
}

void SnapshotFiles::advance_draft() {
  Draft& draft = *draft_;
  for (auto& queue = draft.compressing; !queue.empty(); queue.pop_front()) {
    if (queue.front().wait_for(0s) != std::future_status::ready) return;
    write(queue.front().get());
  }
  if (!publishing_ || std::exchange(draft.finished, true)) return;
  auto& [file, header] = draft.found;
  if (draft.compressed) {
    header.table_at = draft.written_to + draft.unwritten.size();
    draft.unwritten += piece_table(header, draft.piece_sizes);
  }
  if (!draft.unwritten.empty()) {
    disk_.submit(Lane::kSnapshot, {file, draft.written_to, std::exchange(draft.unwritten, {})});
  }
  disk_.submit(Lane::kSnapshot, {.file = file, .sync = Sync::kWholeFile});
  submitted_ = disk_.submit(
      Lane::kSnapshot, {file, 0, encode_header({owner_, header, draft.version}), Sync::kThisWrite});
}

}  // namespace tidelock::storage
