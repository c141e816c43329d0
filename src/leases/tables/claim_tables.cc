#include "leases/tables/claim_tables.h"

#define XXH_INLINE_ALL  // A call into the library takes longer than hashing a name.
#include <xxhash.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

namespace tidelock::leases {
namespace {

// From each lane, for one round of a merged scan. A page needs few, and a stream many.
constexpr std::size_t kFewestNamesMerged = 16;
constexpr std::size_t kMostNamesMerged = 512;

}  // namespace

// Every replica must pick the same lane, so this hash has no secret. Names that are chosen to
// collide only share a thread.
[[gnu::flatten]] LaneNumber ClaimTables::side_of(ByteView name) {
  return 1 + XXH3_64bits(name.data(), name.size()) % kSideLanes;
}

void ClaimTables::spread(Token newest) {
  spread_after_ = newest;
  home().filter_tokens_after(newest);
  for (; count_ < kLanes; ++count_) tables_[count_] = std::make_unique<Timed>(version_, kSideLanes);
}

void ClaimTables::call_home(ByteView name) {
  const LaneNumber lane = lane_of(name);
  ClaimTable& side = (*this)[lane];
  Name* const from = lane != kHomeLane ? side.names().find(name) : nullptr;
  if (from == nullptr) return;
  Name& to = home().names().find_or_add(name);
  const auto move = [&](const Claim& claim) {
    home().add(to, ClaimState(claim), Provenance(claim.provenance));
    side.remove(claim);
  };
  for (const Claim* holder : std::vector(from->holders.begin(), from->holders.end())) move(*holder);
  while (from->wait_queue) move(*from->wait_queue->longest_silent());
  side.forget_if_unused(*from);
}

// A round takes the next few names of each lane, and visits those that no lane can still precede.
void ClaimTables::scan(ByteView first, absl::FunctionRef<bool(const Name&)> visit) const {
  if (!is_spread()) return home().names().scan(first, visit);
  const auto text_of = [](const Name* name) { return name->text.view(); };
  std::vector<const Name*> merged;
  for (std::size_t most = kFewestNamesMerged;; most = std::min(4 * most, kMostNamesMerged)) {
    std::optional<ByteView> end;
    merged.clear();
    for (LaneNumber lane = 0; lane < count_; ++lane) {
      const std::size_t before = merged.size();
      (*this)[lane].names().scan(first, [&](const Name& name) {
        if (end && name.text.view() >= *end) return false;
        const bool has_enough = merged.size() - before == most;
        has_enough ? void(end = name.text.view()) : merged.push_back(&name);
        return !has_enough;
      });
      std::ranges::inplace_merge(merged, merged.begin() + std::ptrdiff_t(before), {}, text_of);
    }
    for (const Name* name : merged) {
      if (end && text_of(name) >= *end) break;
      if (!visit(*name)) return;
    }
    if (!end) return;
    first = *end;
  }
}

bool ClaimTables::dismantle() {
  return std::all_of(tables_.begin(), tables_.begin() + count_,
                     [](const auto& each) { return each->table.dismantle(); });
}

}  // namespace tidelock::leases
