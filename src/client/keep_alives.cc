#include "client/keep_alives.h"

#include <algorithm>

#include "client/client.h"
#include "client/group.h"

namespace tidelock::client {

// A link may drop large datagrams, and lease time stands still for everybody while a renewal keeps
// being lost. A failover takes less than this.
constexpr Duration kLargeCallIsLostAfter = 400ms;

void Occupant::take_seat(Client& client, leases::Millis ttl) {
  client.keep_alives().group_with_room(ttl == kWaiter).take(*this, ttl);
}

void Occupant::leave_seat() {
  if (group_ != nullptr) group_->leave(*this);
}

std::uint64_t Occupant::phase() const { return group_->phase(); }

void Occupant::fall_due_at(Instant due) { group_->fall_due_at(seat_, due); }

void Occupant::rejoin() { group_->rejoin(seat_); }

KeepAlives::KeepAlives(Client& client) : client_(client) {}

KeepAlives::~KeepAlives() = default;

bool KeepAlives::available() const { return client_.identity() != leases::ClientId{}; }

void KeepAlives::abandon(Instant now) {
  for (const Pool& pool : pools_) {
    // NOLINTNEXTLINE(modernize-loop-convert): a handler may add a group.
    for (std::size_t i = 0; i < pool.groups.size(); ++i) pool.groups[i]->give_up_call(now);
  }
}

Group& KeepAlives::group_with_room(bool for_waiter) {
  auto& [groups, first] = pools_[for_waiter ? 1 : 0];
  while (first < groups.size() && !groups[first]->has_room()) ++first;
  if (first == groups.size()) {
    const std::size_t index = pools_.size() * first + (for_waiter ? 1 : 0);
    groups.push_back(std::make_unique<Group>(*this, static_cast<std::uint32_t>(index)));
  }
  return *groups[first];
}

std::size_t KeepAlives::most_joins(Instant now) const {
  return now < joins_few_until_ ? kFewJoins : leases::kMaxJoins;
}

// Where answers are that slow, size was not the cause, and few joins would take too many rounds.
void KeepAlives::note_delay(Duration until_answered) {
  last_delay_ = std::min<Duration>(until_answered, 2s);
  if (last_delay_ >= kLargeCallIsLostAfter / 4) joins_few_until_ = Instant::min();
}

Duration KeepAlives::timeout_with_large() const { return kLargeCallIsLostAfter + 2 * last_delay_; }

void KeepAlives::note_room(std::uint32_t group) {
  std::size_t& first = pools_[group % pools_.size()].first_with_room;
  first = std::min(first, group / pools_.size());
}

leases::KeepAlive KeepAlives::begin(std::uint32_t group) {
  return {client_.identity(), ++last_beat_, client_.identity_.acknowledged(), group};
}

}  // namespace tidelock::client
