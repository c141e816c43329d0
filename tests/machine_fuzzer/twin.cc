#include "twin.h"

#include "leases/logged_limits.h"

namespace tidelock::leases::fuzzer {

void Twin::catch_up(std::uint64_t fingerprint) {
  const bool leads = !dice_.one_in(3);
  for (bool overlaps = false; next_ < log_.size(); work_on_snapshot()) {
    const Slot& slot = log_[next_];
    if (slot.kind == Slot::Kind::kRestore) snapshot_before_.reset();
    overlaps = overlaps || dice_.one_in(3);
    Run& run = unchecked_.emplace_back(Run{next_++});
    run.sink.is_listening = leads || slot.kind == Slot::Kind::kReads;
    run.sink.is_holdable = overlaps;
    run.scrubbed = run_slot(machine_, slot, run.sink);
  }
  settle();
  require(machine_.fingerprint() == fingerprint, "two replicas have the same state");
}

void Twin::work_on_snapshot() {
  if (!snapshot_before_ && dice_.one_in(150)) {
    machine_.begin_snapshot();
    snapshot_before_ = next_;
    snapshot_.clear();
  }
  if (!snapshot_before_ || !dice_.one_in(6)) return;
  Bytes piece;
  const bool is_whole = machine_.continue_snapshot(piece);
  snapshot_ += piece;
  if (!is_whole) return;
  settle();
  if (dice_.one_in(4)) restore_as_backup();
  if (dice_.coin()) {
    require(restore(machine_, snapshot_), "a snapshot can be restored");
    next_ = *snapshot_before_;
  }
  snapshot_before_.reset();
}

void Twin::restore_as_backup() const {
  LeaseMachine backup(mix_.limits);
  require(backup.skim(snapshot_) && backup.finish_restore(), "a snapshot can be skimmed");
  Limits limits = mix_.limits;
  limits.counts_from = backup.census().revision + 1000;
  LeaseMachine successor(mix_.limits);
  require(restore(successor, backup.successor_snapshot(limits, LeaseMachine::Keys::kNew, {},
                                                       first_config(mix_.limits))),
          "a backup's successor can be restored");
}

void Twin::settle() {
  machine_.settle();
  for (const Run& run : unchecked_) {
    const Slot& slot = log_[run.index];
    require(!run.sink.is_held, "a machine at rest holds no answers");
    require(!run.sink.is_listening || run.sink.answers == slot.answers,
            "two replicas give the same answers, in slot {}", slot.number);
    require(!run.scrubbed || !slot.scrubbed || run.scrubbed == slot.scrubbed,
            "two replicas give the same fingerprint, in slot {}", slot.number);
  }
  unchecked_.clear();
}

}  // namespace tidelock::leases::fuzzer
