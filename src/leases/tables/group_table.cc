#include "leases/tables/group_table.h"

#include <algorithm>
#include <array>
#include <utility>

#include "leases/containers/snapshot_format.h"
#include "leases/operations/failures.h"
#include "wire/nib.h"

namespace tidelock::leases {
namespace {

Failed superseded() {
  return {Failed::Reason::kAcknowledged, "a later keep-alive has taken this one's place"};
}

}  // namespace

[[gnu::flatten]] void save(Bytes& out, Position position, const SeatGroup& group) {
  std::array<char, (kSeats + 32) * 10> record;  // No varint has more bytes.
  wire::Nib nib{record.data()};
  wire::put(nib, RecordKind::kGroup);
  wire::put(nib, position);
  wire::put(nib, group);
  out.append(record.data(), nib.next - record.data());
}

std::variant<SeatGroup*, Result> GroupTable::admit(PrincipalId owner, const Quota& quota,
                                                   const KeepAlive& request, const SeatGroup* guess,
                                                   Settle settle) {
  const SeatGroup* group = by_key_.find_by_guess({request.client, request.group}, guess);
  if (group == nullptr) return open(owner, quota, request);
  if (group->is_unfinished()) settle();
  if (request.beat < group->beat) return superseded();
  if (request.beat == group->beat) return group->answer;
  return &rows_.edit(*group);
}

// A late copy must not bring back a forgotten group, since its joins would put old leases in seats
// that the client has given to others.
std::variant<SeatGroup*, Result> GroupTable::open(PrincipalId owner, const Quota& quota,
                                                  const KeepAlive& request) {
  const auto add = [&](std::uint32_t number) {
    return &index(rows_.add({.client = request.client, .index = number, .owner = owner}));
  };
  const SeatGroup* first = by_key_.find({request.client, 0});
  if (first == nullptr) first = add(0);
  if (request.group == 0) return &rows_.edit(*first);
  if (request.beat <= first->forgotten) return superseded();
  if (request.group < kOwnGroups) return &rows_.edit(*add(request.group));
  const std::uint32_t limit = limits_.max_leases / kLeasesPerExtraGroup;
  if (extra_.total() >= limit) return full("further groups of keep-alives", limit);
  const std::uint32_t share = quota.leases / kLeasesPerExtraGroup;
  if (extra_.of(owner) >= share) return over_quota("further groups of keep-alives", share);
  return &rows_.edit(*add(request.group));
}

// Further groups are scarce, so one whose leases were all released does not wait for their
// deadlines.
void GroupTable::collect_garbage(std::size_t steps, Settle settle) {
  constexpr std::size_t kSeatsPerStep = 64;   // So it still passes rows faster than they come.
  constexpr std::size_t kFewestFetched = 16;  // A slot has only a few steps.
  const auto exists = [this](Token token) { return claims_.find(token) != nullptr; };
  const auto& clients = clients_.by_id();
  if (steps > fetched_for_gc_) {
    fetched_for_gc_ = std::max(steps, kFewestFetched);
    PrefetchBurst burst;
    rows_.ahead_of_gc(fetched_for_gc_,
                      [&](const SeatGroup& group) { clients.prefetch(group.client, burst); });
    burst.issue();
    rows_.ahead_of_gc(fetched_for_gc_,
                      [&](const SeatGroup& group) { burst.add_line(clients.guess(group.client)); });
    burst.issue();
  }
  fetched_for_gc_ -= steps;
  rows_.collect_garbage(steps, [&](const SeatGroup& group) -> std::size_t {
    if (group.is_unfinished()) settle();
    std::size_t searched = 0;
    if (clients_.contains(group.client)) {
      if (group.index == 0) return 0;
      if (now_ < group.needed_until) {
        if (group.index < kOwnGroups) return 0;
        settle();
        searched = std::ranges::find_if(group.seats, exists) - group.seats.begin();
        if (searched < group.seats.size()) return searched / kSeatsPerStep;
      }
      if (const SeatGroup* first = by_key_.find({group.client, 0})) {
        rows_.edit(*first).forgotten = std::max(first->forgotten, group.beat);
      }
    }
    remove(group);
    return std::max<std::size_t>(searched / kSeatsPerStep, 1);
  });
}

// The garbage collector passes eight rows for each new one, so the groups of clients that are gone
// cannot come to three times the others.
std::size_t GroupTable::most_rows(const Limits& limits, const PastLimits& past) {
  const auto highest = [](std::uint32_t now, std::uint32_t before) -> std::size_t {
    return std::min(std::max(now, before), kHighestCountLimit);
  };
  const std::size_t clients =
      highest(limits.max_clients, past.max_clients) + kOperatorsReserve + kMaxGuests;
  return 4 * (kOwnGroups * clients +
              highest(limits.max_leases, past.max_leases) / kLeasesPerExtraGroup);
}

bool GroupTable::restore(Position position, SeatGroup group) {
  const bool fits = group.seats.size() <= kSeats && group.answer.kept.size() <= kSeats / 8 &&
                    group.answer.called.size() <= kSeats / 8;
  if (!fits || group.client > clients_.last_id()) return false;
  if (group.index >= kOwnGroups) extra_.add(group.owner);
  return rows_.restore(position, std::move(group)) != nullptr;
}

const SeatGroup& GroupTable::index(const SeatGroup& group) {
  by_key_.insert(group);
  if (group.index >= kOwnGroups) extra_.add(group.owner);
  return group;
}

void GroupTable::remove(const SeatGroup& group) {
  if (group.index >= kOwnGroups) extra_.remove(group.owner);
  by_key_.erase(group);
  rows_.remove(group);
}

}  // namespace tidelock::leases
