#include "leases/tables/claim_saver.h"

#include "wire/codec.h"

namespace tidelock::leases {

void save(Bytes& out, std::size_t run, LeaseTime bound) {
  wire::put(out, RecordKind::kBound);
  wire::put(out, run);
  wire::put(out, bound);
}

ClaimSaver::ClaimSaver(ClaimTable& table, Bytes& saved)
    : table_(table),
      saved_(saved),
      bounds_(table.expiries().run_bounds().copy()),
      runs_(runs_of(table.rows().shape())) {
  table_.rows().begin_snapshot(saved);
}

bool ClaimSaver::continue_rows(Bytes& rows) {
  if (!encoder_) encoder_.emplace(table_.size() >= kRowsPerBlock);
  return table_.rows().continue_snapshot(*encoder_, rows);
}

bool ClaimSaver::continue_bounds(std::size_t most) {
  for (; bounds_saved_ < runs_ && saved_.size() < most; ++bounds_saved_) {
    save(saved_, bounds_saved_, bounds_[bounds_saved_].time);
  }
  return bounds_saved_ == runs_;
}

}  // namespace tidelock::leases
