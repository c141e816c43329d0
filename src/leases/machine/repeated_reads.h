#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <variant>

#include "leases/tables/claim_table.h"
#include "leases/tables/short_write.h"

namespace tidelock::leases {

// A crowd reads the same few names, whose many holders are slow to list. This keeps those answers
// until time moves, or a write may have changed them.
class RepeatedReads {
 public:
  // Empty unless a request with the same bytes has just been answered.
  [[nodiscard]] ByteView find(ByteView body) const {
    for (const Kept& kept : std::span(kept_).first(count_)) {
      if (kept.body == body) return kept.reply;
    }
    return {};
  }

  // For a read that find() did not know.
  void note(ByteView body, const Request& read, ByteView reply, const ClaimTable& claims) {
    const auto* inspect = std::get_if<Inspect>(&read);
    const Get* get = inspect != nullptr ? &inspect->get : std::get_if<Get>(&read);
    if (get == nullptr || reply.size() < kLeastWorthKeeping || count_ == kept_.size()) return;
    const Name* name = claims.names().find(get->name);
    if (name == nullptr || name->holders.sharers() == nullptr) return;
    Kept& kept = kept_[count_++];
    kept.body.assign(body);
    kept.reply.assign(reply);
  }

  // Must precede the short work on `write`. A name with several holders is not unused, and none of
  // them is exclusive or follows a gang's lease.
  void expect(const ShortOperation& write, const ClaimTable& claims) {
    if (count_ == 0 || write.kind == ShortOperation::Kind::kAcquire) return;
    const Claim* lease = claims.by_token().find_by_guess(write.handle.token, write.likely_lease);
    if (lease != nullptr && lease->limit != kExclusive) clear();
  }
  void clear() { count_ = 0; }  // Must precede any other change.

 private:
  static constexpr std::size_t kLeastWorthKeeping = 128;

  struct Kept {
    Bytes body;
    Bytes reply;
  };

  std::array<Kept, 4> kept_;
  std::size_t count_ = 0;
};

}  // namespace tidelock::leases
