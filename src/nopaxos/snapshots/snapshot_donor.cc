#include "nopaxos/snapshots/snapshot_donor.h"

#include <algorithm>

#include "nopaxos/runs.h"

namespace tidelock::nopaxos {
namespace {

// A laggard that needs more log than this is better served by a newer snapshot.
constexpr std::uint64_t kLentLogPerSnapshotByte = 2;

}  // namespace

void SnapshotDonor::answer(ReplicaIndex laggard, const SnapshotRequest& request, const Log& log,
                           Slot executed) {
  // A laggard that is told to wait asks nobody else, so a very slow disk must not tell it to.
  const bool prompt = context_.detector.seen().write_time <= context_.timing().outage;
  if (!is_recent_enough(request, log) && takes_new_one(request, executed) && prompt) {
    snapshots_.expedite();
    return context_.send(laggard, SnapshotPending{});
  }
  const std::optional<SnapshotOffer> offer = lend(laggard, request.at_least);
  if (!offer) return;
  log_loans_[laggard] = {offer->prefix.mark.slot, kLentLogPerSnapshotByte * offer->size,
                         context_.now()};
  context_.send(laggard, *offer);
}

void SnapshotDonor::answer(ReplicaIndex laggard, const ChunkRequest& request) {
  renew_log_loan(laggard);
  for_each_item(request.chunks, [&](std::uint64_t index) {
    const std::optional<Bytes> bytes = read(laggard, request.id, index);
    if (bytes) context_.send(laggard, Chunk{request.id, index, *bytes});
  });
}

// The log after a large snapshot can be quicker to fetch than a new snapshot is to write.
bool SnapshotDonor::is_recent_enough(const SnapshotRequest& request, const Log& log) const {
  const std::shared_ptr<Snapshot> latest = snapshots_.latest();
  if (!latest || snapshots_.scale() == 1) return false;
  const Slot slot = latest->prefix().mark.slot;
  return slot >= request.at_least && log.bytes_after(slot) <= latest->size();
}

bool SnapshotDonor::takes_new_one(const SnapshotRequest& request, Slot executed) {
  const std::shared_ptr<Snapshot> latest = snapshots_.latest();
  const Slot slot = latest ? latest->prefix().mark.slot : Slot{};
  if (slot >= request.wish || executed < request.at_least || !snapshotter_.can_take_one()) {
    return false;
  }
  snapshotter_.hurry();
  return true;
}

std::optional<SnapshotOffer> SnapshotDonor::lend(ReplicaIndex borrower, Slot at_least) {
  std::shared_ptr<Snapshot> latest = snapshots_.latest();
  if (!latest || latest->prefix().mark.slot < at_least) return std::nullopt;
  Loan& loan = loans_[borrower];
  if (loan.snapshot != latest) {
    loan = {SnapshotId{context_.entropy()}, std::move(latest)};
  }
  loan.used_at = context_.now();
  loan.snapshot->prefetch(0, kChunkBytes);
  return SnapshotOffer{loan.id, loan.snapshot->prefix(), loan.snapshot->size()};
}

std::optional<Bytes> SnapshotDonor::read(ReplicaIndex borrower, SnapshotId id,
                                         std::uint64_t chunk) {
  Loan& loan = loans_[borrower];
  if (!loan.snapshot || loan.id != id || chunk > loan.snapshot->size() / kChunkBytes) {
    return std::nullopt;
  }
  loan.used_at = context_.now();
  if (!loan.snapshot->prefetch(chunk * kChunkBytes, kChunkBytes)) return std::nullopt;
  std::optional<Bytes> bytes = loan.snapshot->read(chunk * kChunkBytes, kChunkBytes);
  if (!bytes && loan.snapshot == snapshots_.latest()) snapshots_.note_damage();
  return bytes;
}

std::uint64_t SnapshotDonor::lent_log_bytes(const Log& log, Slot snapshot_slot) const {
  std::uint64_t most = 0;
  for (const LogLoan& loan : log_loans_) {
    if (loan.most_bytes == 0 || loan.after >= snapshot_slot) continue;
    const std::uint64_t needed = log.bytes_after(loan.after) - log.bytes_after(snapshot_slot);
    most = std::max(most, std::min(needed, loan.most_bytes));
  }
  return most;
}

void SnapshotDonor::advance() {
  for (LogLoan& loan : log_loans_) {
    if (context_.now() - loan.used_at > kLoanLasts) loan = {};
  }
  for (Loan& loan : loans_) {
    if (!loan.snapshot || context_.now() - loan.used_at <= kLoanLasts) continue;
    loan.snapshot->free_prefetched();
    loan = {};
  }
}

}  // namespace tidelock::nopaxos
