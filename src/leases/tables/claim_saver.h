#pragma once

#include <cstddef>
#include <optional>

#include "leases/containers/background_encoder.h"
#include "leases/tables/claim_table.h"

namespace tidelock::leases {

[[nodiscard]] inline std::size_t runs_of(TableShape claims) {
  return (claims.end + ExpiryIndex::kRun - 1) / ExpiryIndex::kRun;
}

void save(Bytes& out, std::size_t run, LeaseTime bound);

// Saves one lane's claims as they were at construction, while they go on changing.
class ClaimSaver {
 public:
  // The rows that change, and the bounds, are appended to `saved`.
  ClaimSaver(ClaimTable& table, Bytes& saved);
  ClaimSaver(const ClaimSaver&) = delete;
  ClaimSaver& operator=(const ClaimSaver&) = delete;
  ~ClaimSaver() { table_.rows().end_snapshot(); }

  // Each returns true once it has saved all.
  bool continue_rows(Bytes& rows);  // The next of the other rows replace these.
  [[nodiscard]] bool has_rows_ready() { return encoder_ && encoder_->is_ready(); }  // For that.
  bool continue_bounds(std::size_t most);  // Until `saved` has that many bytes.

 private:
  ClaimTable& table_;
  Bytes& saved_;
  ExpiryIndex::Bounds bounds_;  // A 256th of the size of the claims, so simply copied.
  const std::size_t runs_;
  std::size_t bounds_saved_ = 0;
  std::optional<BackgroundEncoder> encoder_;  // It has a thread, so it waits for its offer.
};

}  // namespace tidelock::leases
