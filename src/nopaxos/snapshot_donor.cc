#include "nopaxos/snapshot_donor.h"

#include "nopaxos/asks.h"

namespace tidelock::nopaxos {
namespace {

constexpr Duration kLoanLasts = 10s;

}  // namespace

void SnapshotDonor::answer(ReplicaIndex laggard, const SnapshotRequest& request, Slot executed) {
  std::shared_ptr<Snapshot> latest = snapshots_.latest();
  const Slot slot = latest ? latest->prefix().mark.slot : Slot{};
  if (slot < request.wish && executed >= request.at_least && snapshotter_.can_take_one()) {
    snapshotter_.hurry();
    return context_.send(laggard, SnapshotPending{});
  }
  if (!latest || slot < request.at_least) return;

  Loan& loan = loans_[laggard];
  if (!loan.snapshot || loan.snapshot->prefix() != latest->prefix()) {
    loan = {SnapshotId{context_.entropy()}, std::move(latest)};
  }
  loan.used_at = context_.now();
  context_.send(laggard, SnapshotOffer{loan.id, loan.snapshot->prefix(), loan.snapshot->size()});
}

void SnapshotDonor::answer(ReplicaIndex laggard, const ChunkRequest& request) {
  Loan& loan = loans_[laggard];
  if (!loan.snapshot || loan.id != request.id) return;
  loan.used_at = context_.now();
  for_each_item(request.chunks, [&](std::uint64_t index) {
    if (index > loan.snapshot->size() / kChunkBytes) return;
    const std::optional<Bytes> bytes = loan.snapshot->read(index * kChunkBytes, kChunkBytes);
    if (bytes) return context_.send(laggard, Chunk{loan.id, index, *bytes});
    // The state in memory is sound, so a new snapshot repairs the disk.
    snapshotter_.hurry();
  });
}

void SnapshotDonor::advance() {
  for (Loan& loan : loans_) {
    if (loan.snapshot && context_.now() - loan.used_at > kLoanLasts) loan = {};
  }
}

}  // namespace tidelock::nopaxos
