#include "server/sequencer/throttle.h"

#include <algorithm>

namespace tidelock::server {
namespace {

constexpr std::uint32_t kCallsPerHello = 50;
constexpr std::uint32_t kLeastHellos = 10;

// A second's worth may come at once, as it does when a stall ends.
Rate per_second(std::uint32_t count) { return {.per_second = count, .burst = count}; }

bool admit(std::atomic<RateLimit>& shared, Rate rate, Instant now) {
  RateLimit before = shared.load();
  for (RateLimit after = before; after.admit(rate, now); after = before) {
    if (shared.compare_exchange_weak(before, after)) return true;
  }
  return false;
}

}  // namespace

Throttle::Throttle() : allowances_(leases::kGeneration) { strangers_.rate = kStrangersRate; }

// The connection's own limit comes first, so that a runaway's excess costs its principal nothing.
bool Throttle::admit_call(nopaxos::Credential credential, RateLimit& connection, Instant now) {
  Allowance& allowance = allowance_of(credential);
  const std::uint32_t each = allowance.connection_rate;
  const std::uint32_t all = allowance.rate;
  return (each == leases::kUnlimited || connection.admit(per_second(each), now)) &&
         (all == leases::kUnlimited || admit(allowance.calls, per_second(all), now));
}

bool Throttle::admit_hello(nopaxos::Credential credential, Instant now) {
  Allowance& allowance = allowance_of(credential);
  const std::uint32_t hellos = std::max(allowance.rate / kCallsPerHello, kLeastHellos);
  return admit(allowance.hellos, per_second(hellos), now);
}

void Throttle::tell(const leases::Principal& principal) {
  Allowance& allowance = allowances_[leases::principal_of(principal.credential)];
  allowance.oldest_key = nopaxos::Credential{
      lead(principal.credential, {principal.grace > 0ms ? leases::kGeneration : 0})};
  allowance.rate = principal.policy.quota.rate;
  allowance.connection_rate = principal.policy.quota.connection_rate;
  allowance.told_in_round = rounds_ + 1;
}

Throttle::Allowance& Throttle::allowance_of(nopaxos::Credential credential) {
  Allowance& allowance = allowances_[leases::principal_of(credential)];
  const std::uint64_t rounds = rounds_;
  const bool in_force =
      allowance.told_in_round >= rounds && credential >= allowance.oldest_key.load();
  return in_force || credential == leases::kOperator || !up_to_date_ ? allowance : strangers_;
}

}  // namespace tidelock::server
