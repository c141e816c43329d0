#include "nopaxos/snapshots/hole_fetch.h"

#include <algorithm>

#include "nopaxos/views/adoption.h"

namespace tidelock::nopaxos {

HoleFetch::HoleFetch(HoledLog& log, Network& network, const Settings& settings, Instant now)
    : log_(log),
      network_(network),
      settings_(settings),
      timing_(settings.timing()),
      top_(log.unproved()),
      peers_(kMaxReplicas, Peer{Fetcher(settings)}),
      progressed_at_(now) {}

void HoleFetch::receive(ReplicaIndex from, const Message& message, Instant now) {
  if (const auto* entry = std::get_if<LogEntry>(&message)) take(peers_[from], *entry, now);
  const auto* offer = std::get_if<SnapshotOffer>(&message);
  if (offer != nullptr && !download_ && log_.is_completed_by(offer->prefix)) {
    donor_ = from;
    download_ = {ChunkFetch(*offer, Fetcher(settings_)), {.prefix = offer->prefix}, now};
  }
  const auto* chunk = std::get_if<Chunk>(&message);
  if (chunk != nullptr && download_ && chunk->id == download_->chunks.offer().id) take(*chunk, now);
}

void HoleFetch::take(Peer& peer, const LogEntry& entry, Instant now) {
  const Slot before = log_.unproved();
  log_.offer(entry.mark, entry.entry);
  if (log_.unproved() < before) progressed_at_ = now;
  const std::uint64_t item = top_.value - entry.mark.slot.value;
  if (peer.fetcher.arrived(item, batch_bytes(entry), now)) peer.given.insert(item);
}

void HoleFetch::take(const Chunk& chunk, Instant now) {
  auto& [chunks, snapshot, heard_at] = *download_;
  chunks.receive(chunk.index, chunk.bytes, now);
  while (chunks.has_next()) {
    snapshot.bytes += chunks.take_next();
    heard_at = now;
  }
}

const FetchedSnapshot* HoleFetch::snapshot() const {
  return download_ && download_->chunks.is_done() ? &download_->snapshot : nullptr;
}

std::optional<std::uint8_t> HoleFetch::percent() const {
  return download_ ? std::optional(download_->chunks.percent()) : std::nullopt;
}

void HoleFetch::advance(const ReplicaSet& peers, Slot covered, Agenda& agenda) {
  if (snapshot() != nullptr) return;
  const Instant now = agenda.now();
  // The donor may have stopped, or have a damaged piece too.
  if (download_ && !download_->chunks.awaits_answers()) download_->heard_at = now;
  if (download_ && now - download_->heard_at > timing_.outage) download_.reset();
  ask_for_entries(peers, covered, agenda);
  if (download_) {
    const SnapshotId id = download_->chunks.offer().id;
    for (ItemRequest& request : download_->chunks.due(agenda)) {
      network_.send(replica_node(donor_), ChunkRequest{id, std::move(request.items)});
    }
  } else if (now - progressed_at_ >= timing_.donor_timeout) {
    ask_for_a_snapshot(peers, agenda);
  }
}

void HoleFetch::ask_for_entries(const ReplicaSet& peers, Slot covered, Agenda& agenda) {
  const std::uint64_t count = std::min(lead(log_.unproved(), covered), HoledLog::kWindow);
  if (count == 0) return;
  const std::uint64_t first = lead(top_, log_.unproved());
  // A peer's log may have changed since it answered.
  const bool asks_anew = !download_ && agenda.every(timing_.donor_timeout, forget_given_at_);
  for (ReplicaIndex index = 0; index < kMaxReplicas; ++index) {
    if (!peers[index]) continue;
    Peer& peer = peers_[index];
    peer.given.erase(peer.given.begin(),
                     asks_anew ? peer.given.end() : peer.given.lower_bound(first));
    const auto have = [&](std::uint64_t item) { return peer.given.contains(item); };
    for (ItemRequest& request : peer.fetcher.due(first, first + count - 1, have, agenda)) {
      for (Run& run : request.items) run.first = top_.value - (run.first + run.count - 1);
      network_.send(replica_node(index), LogRequest{std::move(request.items)});
    }
  }
}

void HoleFetch::ask_for_a_snapshot(const ReplicaSet& peers, Agenda& agenda) {
  if (!agenda.every(timing_.heartbeat, ask_donor_at_)) return;
  if (agenda.now() - donor_chosen_at_ >= timing_.donor_reply) {
    donor_chosen_at_ = agenda.now();
    for (std::size_t step = 0; step < kMaxReplicas; ++step) {
      donor_ = (donor_ + 1) % kMaxReplicas;
      if (peers[donor_]) break;
    }
  }
  if (!peers[donor_]) return;
  network_.send(replica_node(donor_), SnapshotRequest{log_.unproved(), log_.unproved()});
}

}  // namespace tidelock::nopaxos
