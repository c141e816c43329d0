#include "client/keep_alives.h"

#include <algorithm>
#include <utility>

#include "client/client.h"
#include "client/group.h"

namespace tidelock::client {

// A link may drop large datagrams, and lease time stands still for everybody while a renewal keeps
// being lost. A failover takes less than this.
constexpr Duration kLargeCallIsLostAfter = 400ms;

void Occupant::take_seat(Client& client, leases::Millis ttl) {
  client.keep_alives().group_with_room(ttl == kPlace).take(*this, ttl);
}

void Occupant::leave_seat() {
  if (group_ != nullptr) group_->leave(*this);
}

std::uint64_t Occupant::phase() const { return group_->phase(seat_); }

void Occupant::fall_due_at(Instant due) { group_->fall_due_at(seat_, due); }

void Occupant::rejoin() { group_->rejoin(seat_); }

KeepAlives::KeepAlives(Client& client) : client_(client) {}

KeepAlives::~KeepAlives() { client_.connection().cancel(probe_); }

// A frontend of release 0.2 would charge a keep-alive as much as the costliest request.
bool KeepAlives::available() const {
  return !refused_at_ && client_.identity() != leases::ClientId{} &&
         client_.connection().has_heard_members();
}

bool KeepAlives::confirm_version_2(bool may_ask, Instant now) {
  if (accepted_ || !may_ask || !client_.connection().has_heard_members()) return accepted_;
  last_beat_ == leases::Beat{} ? send_probe(now) : probe(now);
  return false;
}

void KeepAlives::abandon(Instant now) {
  client_.connection().cancel(std::exchange(probe_, {}));
  for (const Pool& pool : pools_) {
    // NOLINTNEXTLINE(modernize-loop-convert): a handler may add a group.
    for (std::size_t i = 0; i < pool.groups.size(); ++i) pool.groups[i]->give_up_call(now);
  }
}

Group& KeepAlives::group_with_room(bool for_place) {
  auto& [groups, first] = pools_[for_place ? 1 : 0];
  while (first < groups.size() && !groups[first]->has_room()) ++first;
  if (first == groups.size()) {
    const std::size_t index = pools_.size() * first + (for_place ? 1 : 0);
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

Duration KeepAlives::patience_with_large() const { return kLargeCallIsLostAfter + 2 * last_delay_; }

void KeepAlives::note_room(std::uint32_t group) {
  std::size_t& first = pools_[group % pools_.size()].first_with_room;
  first = std::min(first, group / pools_.size());
}

leases::KeepAlive KeepAlives::begin(std::uint32_t group) {
  return {client_.identity(), ++last_beat_, client_.acknowledged(), group};
}

// Only a cluster that lacks keep-alives finds one of ours invalid.
void KeepAlives::note_answer(const leases::Result& result, Instant now) {
  const auto* failed = std::get_if<leases::Failed>(&result);
  const bool refused = failed != nullptr && failed->reason == leases::Failed::Reason::kInvalid;
  refused_at_ = refused ? std::optional(now) : std::nullopt;
  accepted_ = !refused;
}

// An empty keep-alive beside the plain renewals, so that none of them waits for a refusal.
void KeepAlives::probe(Instant now) {
  if (refused_at_ && now >= *refused_at_ + kProbeInterval) send_probe(now);
}

void KeepAlives::send_probe(Instant now) {
  if (probe_ != nopaxos::CallId{} || client_.identity() == leases::ClientId{}) return;
  probe_ = client_.connection().call(begin(0), now, [this](leases::Result&& result, Instant at) {
    probe_ = {};
    note_answer(result, at);
  });
}

}  // namespace tidelock::client
