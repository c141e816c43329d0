#include "gateway/kept_leases.h"

#include <algorithm>
#include <vector>

#include "client/keep_alives.h"

namespace tidelock::gateway {
namespace {

// The gateway does not know the TTL. A group takes from it only how long a join may wait its turn.
constexpr leases::Millis kNominalTtl = 10s;
constexpr Duration kSeatLasts = 30s;
constexpr Duration kSeatSweepInterval = 5s;

}  // namespace

class KeptLeases::Seated final : private client::Occupant {
 public:
  Seated(KeptLeases& all, client::Client& client, leases::Handle handle)
      : all_(all), handle_(handle) {
    take_seat(client, kNominalTtl);
  }

  void add(Ask ask, Instant now) {
    if (asks.empty()) fall_due_at(now);
    asks.push_back(std::move(ask));
    asked_at = now;
  }

  [[nodiscard]] leases::Handle handle() const override { return handle_; }

  std::vector<Ask> asks;
  Instant asked_at;

 private:
  // The group would ask again by itself after a denial. Here that is for the holder to do.
  client::ReplyHandler on_due(Instant /*due*/, Instant /*now*/) override {
    return [&all = all_, token = handle_.token](const client::Reply& reply) {
      if (reply.outcome != client::Outcome::kDone || reply.as<leases::Renewed>() != nullptr) return;
      const bool is_denied = reply.failed_as(leases::Failed::Reason::kDenied);
      all.drop(token, is_denied ? reply.as<leases::Failed>() : nullptr);
    };
  }

  void on_kept(const client::Reply& reply, const leases::KeptAlive& /*answer*/,
               leases::Seat /*seat*/) override {
    std::vector<Ask> served = std::exchange(asks, {});
    for (Ask& ask : served) {
      if (ask.arrived_at > reply.first_sent) asks.push_back(std::exchange(ask, {}));
    }
    fall_due_at(asks.empty() ? kNever : reply.ended);
    for (const Ask& ask : served) {
      if (ask.tell) ask.tell(true, nullptr);
    }
  }

  void keep_alone(Instant /*now*/, client::ReplyHandler /*tell*/) override {
    all_.drop(handle_.token, nullptr);
  }

  KeptLeases& all_;
  leases::Handle handle_;
};

KeptLeases::KeptLeases() = default;
KeptLeases::~KeptLeases() = default;

void KeptLeases::ask(client::Client& client, leases::Handle handle, Ask ask, Instant now) {
  if (adoptions_.contains(handle.token)) return ask.tell(false, nullptr);
  const auto seated = leases_.find(handle.token);
  if (seated != leases_.end() && seated->second->handle() != handle) drop(handle.token, nullptr);
  std::unique_ptr<Seated>& lease = leases_[handle.token];
  if (!lease) lease = std::make_unique<Seated>(*this, client, handle);
  lease->add(std::move(ask), now);
}

// Leaving the seat is what stops the copies of a keep-alive that is out.
void KeptLeases::withdraw(leases::Handle handle, const void* request) {
  const auto found = leases_.find(handle.token);
  if (found == leases_.end()) return;
  std::vector<Ask>& asks = found->second->asks;
  const auto is_its = [&](const Ask& ask) { return ask.request == request; };
  if (std::erase_if(asks, is_its) > 0 && asks.empty()) leases_.erase(found);
}

void KeptLeases::begin_adoption(leases::Token token) {
  adoptions_.insert(token);
  drop(token, nullptr);
}

void KeptLeases::end_adoption(leases::Token token) { adoptions_.erase(adoptions_.find(token)); }

void KeptLeases::drop(leases::Token token, const leases::Failed* denial) {
  const auto found = leases_.find(token);
  if (found == leases_.end()) return;
  const std::vector asks = std::move(found->second->asks);
  leases_.erase(found);
  for (const Ask& ask : asks) ask.tell(false, denial);
}

void KeptLeases::forget_unused(Instant now) {
  if (now < swept_at_ + kSeatSweepInterval) return;
  swept_at_ = now;
  std::erase_if(leases_, [&](const auto& entry) {
    return entry.second->asks.empty() && entry.second->asked_at < now - kSeatLasts;
  });
}

void KeptLeases::clear() { leases_.clear(); }

}  // namespace tidelock::gateway
