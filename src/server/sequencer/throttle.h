#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/rate_limit.h"
#include "leases/operations.h"

namespace tidelock::server {

// Holds each principal to its rates before its calls reach the log. It only shares out capacity:
// what a key may do is the lease machine's decision. So it may lag, and until it has been told of
// the principals it lets everything through.
//
// All doors may ask at once, while one thread informs it.
class Throttle {
 public:
  // For all keys that are not in force, together: enough to tell their owners so.
  static constexpr std::uint32_t kStrangersRate = 1000;

  Throttle();

  [[nodiscard]] bool admit_call(nopaxos::Credential credential, RateLimit& connection, Instant now);
  [[nodiscard]] bool admit_hello(nopaxos::Credential credential, Instant now);

  // A round tells of every principal. One that it leaves out is a stranger from its end on.
  void tell(const leases::Principal& principal);
  void end_round() {
    ++rounds_;
    up_to_date_ = true;
  }
  void doubt() { up_to_date_ = false; }  // Until the next round ends, nobody is a stranger.

 private:
  struct Allowance {
    std::atomic<std::uint64_t> told_in_round = 0;
    std::atomic<nopaxos::Credential> oldest_key{};
    std::atomic<std::uint32_t> rate = leases::kUnlimited;
    std::atomic<std::uint32_t> connection_rate = leases::kUnlimited;
    std::atomic<RateLimit> calls{};
    std::atomic<RateLimit> hellos{};
  };

  Allowance& allowance_of(nopaxos::Credential credential);

  std::vector<Allowance> allowances_;  // By PrincipalId.
  Allowance strangers_;
  std::atomic<std::uint64_t> rounds_ = 0;  // That have ended.
  std::atomic<bool> up_to_date_ = false;
};

}  // namespace tidelock::server
