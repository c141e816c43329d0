#include "nopaxos/snapshots/hole_fetch.h"

#include <algorithm>

#include "nopaxos/asks.h"
#include "nopaxos/snapshots/snapshot_donor.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::uint64_t kChunksAtOnce = 256;

// Visits the items from `first` until before `end`, in runs that one request may ask for.
void for_each_run(std::uint64_t first, std::uint64_t end, const auto& visit) {
  for (; first < end; first += kMostPerRequest) {
    visit(Runs{{first, static_cast<std::uint16_t>(std::min(end - first, kMostPerRequest))}});
  }
}

}  // namespace

void HoleFetch::receive(ReplicaIndex from, const Message& message, Instant now) {
  if (const auto* entry = std::get_if<LogEntry>(&message)) {
    const Slot before = log_.unproved();
    log_.offer(entry->mark, entry->entry);
    if (log_.unproved() < before) progressed_at_ = now;
  }
  const auto* offer = std::get_if<SnapshotOffer>(&message);
  if (offer != nullptr && !download_ && log_.is_completed_by(offer->prefix)) {
    donor_ = from;
    download_ = {.offer = *offer, .snapshot = {.prefix = offer->prefix}, .heard_at = now};
  }
  const auto* chunk = std::get_if<Chunk>(&message);
  if (chunk != nullptr && download_ && chunk->id == download_->offer.id) take(*chunk, now);
}

void HoleFetch::take(const Chunk& chunk, Instant now) {
  auto& [offer, snapshot, early, next_chunk, asked_until, heard_at] = *download_;
  if (chunk.index < next_chunk || chunk.index >= asked_until) return;
  if (chunk.bytes.size() != std::min(kChunkBytes, offer.size - chunk.index * kChunkBytes)) return;
  early.emplace(chunk.index, chunk.bytes);
  for (; early.contains(next_chunk); ++next_chunk) {
    snapshot.bytes += early.extract(next_chunk).mapped();
    heard_at = now;
  }
}

const FetchedSnapshot* HoleFetch::snapshot() const {
  const bool whole = download_ && download_->next_chunk > download_->offer.size / kChunkBytes;
  return whole ? &download_->snapshot : nullptr;
}

void HoleFetch::advance(const ReplicaSet& peers, Slot covered, Instant now) {
  if (snapshot() != nullptr) return;
  // The donor may have stopped, or have a damaged piece too.
  if (download_ && now - download_->heard_at > timing_.outage) download_.reset();
  const bool repeats = now - repeated_at_ >= timing_.heartbeat;
  if (repeats) repeated_at_ = now;
  if (repeats || log_.unproved() < lowest_asked_) ask_for_entries(peers, covered);
  if (download_) {
    if (repeats || download_->next_chunk == download_->asked_until) ask_for_chunks();
  } else if (repeats && now - progressed_at_ >= timing_.donor_timeout) {
    ask_for_a_snapshot(peers, now);
  }
}

void HoleFetch::ask_for_entries(const ReplicaSet& peers, Slot covered) {
  const Slot last = log_.unproved();
  lowest_asked_ = {last.next().value - std::min(lead(last, covered), HoledLog::kWindow)};
  if (lowest_asked_ > last) return;
  for (ReplicaIndex peer = 0; peer < kMaxReplicas; ++peer) {
    if (!peers[peer]) continue;
    for_each_run(lowest_asked_.value, last.next().value, [&](Runs slots) {
      network_.send(replica_node(peer), LogRequest{std::move(slots)});
    });
  }
}

void HoleFetch::ask_for_a_snapshot(const ReplicaSet& peers, Instant now) {
  if (now - donor_chosen_at_ >= timing_.donor_reply) {
    donor_chosen_at_ = now;
    for (std::size_t step = 0; step < kMaxReplicas; ++step) {
      donor_ = (donor_ + 1) % kMaxReplicas;
      if (peers[donor_]) break;
    }
  }
  if (!peers[donor_]) return;
  network_.send(replica_node(donor_), SnapshotRequest{log_.unproved(), log_.unproved()});
}

void HoleFetch::ask_for_chunks() {
  Download& download = *download_;
  download.asked_until =
      std::min(download.next_chunk + kChunksAtOnce, download.offer.size / kChunkBytes + 1);
  for_each_run(download.next_chunk, download.asked_until, [&](Runs chunks) {
    network_.send(replica_node(donor_), ChunkRequest{download.offer.id, std::move(chunks)});
  });
}

}  // namespace tidelock::nopaxos
