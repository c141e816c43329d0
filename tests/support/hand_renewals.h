#pragma once

#include <list>
#include <memory>

#include "client/holding.h"

namespace tidelock::support {

// A program that renews each of its leases with a call of its own, as one behind a gateway must.
// It keeps the library's schedule, but asks far more of the service than keep-alives would.
class HandRenewals {
 public:
  using OnRenewal = decltype(client::Upkeep::on_renewal);

  explicit HandRenewals(client::Connection& connection) : connection_(connection) {}

  // Until the lease is lost, revoked, given up or dropped.
  void keep(const std::shared_ptr<client::Holding>& holding, Duration ttl, OnRenewal on_renewal,
            Instant now) {
    if (added_++ % kLeasesOfABurst == 0) phase_ = connection_.random();
    const auto lease = leases_.emplace(leases_.end());
    lease->holding = holding;
    lease->ttl = ttl;
    lease->phase = phase_;
    lease->on_renewal = std::move(on_renewal);
    lease->timer.emplace(connection_.schedule(), [this, lease](Instant at) { renew(lease, at); });
    plan(*lease, now);
  }

 private:
  static constexpr std::size_t kLeasesOfABurst = 64;

  struct Lease {
    std::weak_ptr<client::Holding> holding;
    Duration ttl{};
    std::uint64_t phase = 0;
    OnRenewal on_renewal;
    std::optional<client::Timer> timer;
  };

  static void plan(Lease& lease, Instant not_before) {
    const std::shared_ptr holding = lease.holding.lock();
    const Instant until = holding ? holding->validity().until : not_before;
    lease.timer->set(std::max(client::renewal_time(lease.phase, until, lease.ttl), not_before));
  }

  void renew(std::list<Lease>::iterator lease, Instant now) {
    const std::shared_ptr holding = lease->holding.lock();
    if (!holding || holding->standing(now) >= client::Standing::kLost) {
      leases_.erase(lease);
      return;
    }
    const client::ReplyHandler tell = lease->on_renewal(*holding, now, now);
    holding->renew(now, [lease, tell, now](const client::Reply& reply) {
      tell(reply);
      if (reply.failed_as(leases::Failed::Reason::kRevoked)) lease->holding.reset();
      const bool renewed = reply.as<leases::Renewed>() != nullptr;
      const Instant retry_at = now + client::pause_after_failure(lease->ttl);
      plan(*lease, renewed ? reply.ended : std::max(reply.ended, retry_at));
    });
  }

  client::Connection& connection_;
  std::list<Lease> leases_;
  std::size_t added_ = 0;
  std::uint64_t phase_ = 0;
};

}  // namespace tidelock::support
