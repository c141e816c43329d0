#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "leases/tables/claim_table.h"

namespace tidelock::leases {

using LaneNumber = std::uint8_t;
inline constexpr LaneNumber kHomeLane = 0;
inline constexpr LaneNumber kSideLanes = 4;  // Numbered from 1. Tokens and snapshots depend on it.
inline constexpr LaneNumber kLanes = 1 + kSideLanes;

// The claims of every lane, and which lane has what. A name has all its claims in one lane.
//
// At first the home lane has them all. After spread(), a name that is not in use there belongs to
// the side lane that its hash picks, and that lane's tokens end in its number. So finding a lane
// reads no side lane. See journal/lanes.md.
class ClaimTables {
 public:
  explicit ClaimTables(const nopaxos::ClusterVersion& version) : version_(version) {
    tables_[kHomeLane] = std::make_unique<Timed>(version, 1);
  }

  [[nodiscard]] static LaneNumber side_of(Token token) { return 1 + token.value % kSideLanes; }
  [[nodiscard]] static LaneNumber side_of(ByteView name);
  // The lowest above `last` that this side lane can issue.
  [[nodiscard]] static Token next_token(LaneNumber side, Token last) {
    return last + 1 + (side + kSideLanes - side_of(last.next())) % kSideLanes;
  }

  void spread(Token newest);
  [[nodiscard]] bool is_spread() const { return count_ > 1; }
  [[nodiscard]] Token spread_after() const { return spread_after_; }
  [[nodiscard]] LaneNumber count() const { return count_; }
  [[nodiscard]] ClaimTable& operator[](LaneNumber lane) const { return tables_[lane]->table; }
  [[nodiscard]] ClaimTable& home() const { return (*this)[kHomeLane]; }
  [[nodiscard]] Now& time_of(LaneNumber lane) const { return tables_[lane]->now; }

  // The lane that has it, if any has.
  [[nodiscard]] LaneNumber lane_of(Token token) const {
    const LaneNumber usual = usual_lane_of(token);
    if (usual == kHomeLane) return usual;
    return home().may_have(token) && home().find(token) != nullptr ? kHomeLane : usual;
  }
  [[nodiscard]] LaneNumber lane_of(ByteView name, ShortHash hash) const {
    const bool is_home = !is_spread() || home().names().by_text().find(name, hash) != nullptr;
    return is_home ? kHomeLane : side_of(name);
  }
  [[nodiscard]] LaneNumber lane_of(ByteView name) const {
    return is_spread() ? lane_of(name, home().names().by_text().hash(name)) : kHomeLane;
  }
  // The same without a look at any table, so it is wrong if the name has been called home.
  [[nodiscard]] LaneNumber usual_lane_of(Token token) const {
    return token <= spread_after_ ? kHomeLane : side_of(token);
  }

  // ---- The rest read the side lanes, which must be at rest.

  // Moves the name's claims to the home lane, where the name stays for as long as it is in use.
  void call_home(ByteView name);

  [[nodiscard]] const Claim* find(Token token) const { return (*this)[lane_of(token)].find(token); }
  // As NameIndex::scan(), through the names of all lanes.
  void scan(ByteView first, absl::FunctionRef<bool(const Name&)> visit) const;
  [[nodiscard]] std::size_t sum(const auto& count_in) const {
    std::size_t sum = 0;
    for (LaneNumber lane = 0; lane < count_; ++lane) sum += count_in(std::as_const((*this)[lane]));
    return sum;
  }

  bool dismantle();

 private:
  struct alignas(kCacheLine) Timed {
    Timed(const nopaxos::ClusterVersion& version, std::size_t shared_among)
        : table(version, now, shared_among) {}

    Now now{};
    ClaimTable table;
  };

  const nopaxos::ClusterVersion& version_;
  std::array<std::unique_ptr<Timed>, kLanes> tables_;
  LaneNumber count_ = 1;
  Token spread_after_{~std::uint64_t{0}};
};

}  // namespace tidelock::leases
