#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "leases/machine/lane.h"
#include "leases/tables/claim_tables.h"

namespace tidelock::leases {

// The lanes, and the two things that they must share as if each request ran after the one before
// it: the tokens, and the room under limits and quotas. All calls are for the router.
class Lanes {
 public:
  Lanes(ClaimTables& tables, const Commons& commons) : tables_(tables), commons_(commons) {
    lanes_[kHomeLane] = std::make_unique<Lane>(kHomeLane, tables, commons);
  }

  [[nodiscard]] Lane& operator[](LaneNumber number) const { return *lanes_[number]; }
  [[nodiscard]] Lane& home() const { return *lanes_[kHomeLane]; }
  void each(const auto& use) const {
    for (LaneNumber number = 0; number < tables_.count(); ++number) use(*lanes_[number]);
  }
  void spread(Token after, Revision revision);  // Those are the newest so far.

  // ---- Tokens. The home lane's registrar has the newest.

  // Sets aside the next one that this side lane can issue, whether or not it will.
  [[nodiscard]] Token reserve_token(LaneNumber side);
  // Numbers must stay behind the date, so only so many can be set aside in a second. While there
  // are none to spare, each must be given back unless it was issued.
  [[nodiscard]] bool has_spare_tokens() const { return spare_tokens_ > 0; }
  void give_back_unused(LaneNumber side, Token before);  // That was the newest before it.
  void earn_tokens(const Stride& stride);
  [[nodiscard]] std::int64_t& spare_tokens() { return spare_tokens_; }

  // ---- Room

  // Whether so many more claims of this principal's fit, whatever the side lanes have yet to do. If
  // they do, and are for those lanes, they are counted.
  [[nodiscard]] bool surely_admit(LaneNumber lane, PrincipalId owner, const Quota& quota,
                                  bool may_wait, std::size_t claims = 1);
  // For any other request that may add or gain claims, these two come before and after it. The
  // lanes must be at rest, with nothing left to do.
  [[nodiscard]] Holdings holdings_beside(LaneNumber lane, PrincipalId owner) const;
  void recount(PrincipalId owner);

 private:
  struct Ceiling {  // On what the side lanes have, or will have once they have done their tasks.
    std::size_t leases = 0;
    std::size_t waiters = 0;
  };

  ClaimTables& tables_;
  Commons commons_;
  std::array<std::unique_ptr<Lane>, kLanes> lanes_;
  std::int64_t spare_tokens_ = 0;
  // Replicas may have different ones, since they only decide whether to wait for the true count.
  Ceiling of_all_;
  std::vector<std::optional<Ceiling>> by_owner_;
};

}  // namespace tidelock::leases
