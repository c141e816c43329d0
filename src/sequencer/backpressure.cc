#include "sequencer/backpressure.h"

#include <algorithm>
#include <utility>

namespace tidelock::nopaxos {
namespace {

// At any moment the rate is the one that would use up the room in this time. So the rate falls as
// the room does, and the room lasts for a snapshot of any duration.
constexpr Duration kRoomLasts = 10s;
// The last eighth of a WAL is kept for the least rate, which is one batch at every tick.
constexpr std::uint64_t kReserveDivisor = 8;
// The leader's WAL alone slows the group by no more than this factor. A leader whose snapshots are
// stuck then fills its WAL, stops answering, and is replaced.
constexpr std::uint64_t kMostSlowdownForLeader = 8;
constexpr Duration kBurst = 1ms;  // Unused time that later batches may make up for.

std::uint64_t room_in(const WalSpace& space) {
  const std::uint64_t usable = space.bound - space.bound / kReserveDivisor;
  return usable - std::min(usable, space.used);
}

}  // namespace

void Backpressure::note(ReplicaIndex from, const Votes& votes, const Membership& group,
                        Instant now) {
  if (std::exchange(group_, group) != group) reports_ = {};
  if (!group.voters[from]) return;
  reports_[from] = {votes.wal, now};
  if (votes.view.leader < kMaxReplicas) view_ = std::max(view_, votes.view);
}

bool Backpressure::charge(std::size_t bytes, Instant now) {
  const std::optional<std::uint64_t> room = scarce_room(now);
  if (!room) {
    next_stamp_at_ = Instant::min();
    return false;
  }
  const Duration cost = kRoomLasts * static_cast<Duration::rep>(bytes) /
                        static_cast<Duration::rep>(std::max<std::uint64_t>(*room, 1));
  next_stamp_at_ =
      std::min(std::max(next_stamp_at_, now - kBurst) + cost, now + settings_.tick_interval);
  return next_stamp_at_ > now;
}

// A minority of followers slows nobody: such a follower stops appending, and catches up later.
std::optional<std::uint64_t> Backpressure::scarce_room(Instant now) const {
  std::array<WalSpace, kMaxReplicas> voters{};  // The rest have no room, and so sort last.
  std::size_t count = 0;
  for (const auto& [space, heard_at] : reports_) {
    if (heard_at && now - *heard_at < settings_.timing().outage) voters[count++] = space;
  }
  if (std::ranges::none_of(voters, &WalSpace::over_half)) return std::nullopt;

  std::ranges::sort(voters, std::greater(),
                    [](const WalSpace& space) { return std::pair(room_in(space), space.bound); });
  const WalSpace& quorum = voters[std::min<std::size_t>(count, group_.majority()) - 1];
  const WalSpace& leader = reports_[view_.leader].space;
  if (!quorum.over_half() && !leader.over_half()) return std::nullopt;
  return std::clamp(room_in(leader), room_in(quorum) / kMostSlowdownForLeader, room_in(quorum));
}

}  // namespace tidelock::nopaxos
