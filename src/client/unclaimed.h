// What a client has won by spending a handle or a ticket, and no caller has taken.
#pragma once

#include <map>
#include <optional>

#include "client/reply.h"

namespace tidelock::client {

// The handle or the ticket that an Adopt, a Redeem or a Transfer spends, wrapped or not.
[[nodiscard]] std::optional<leases::Handle> spent_by(const leases::Operation& operation);

// A release of these would let a rival in, and the spent handle could not win them again. So they
// are left to expire, and a call that presents that handle again goes on from them.
class Unclaimed {
 public:
  struct Step {
    leases::Operation operation;  // It is not wrapped.
    Reply reply;
  };

  // It forgets the oldest handles first, since what those won has most likely expired.
  static constexpr std::size_t kMaxSteps = 16'384;

  void keep(Step step);
  // Gives the step that made `retry` fail as gone, if it asked for the same.
  [[nodiscard]] std::optional<Step> take_for(const leases::Operation& retry);

 private:
  std::map<leases::Token, Step> steps_;  // By the token that was spent.
};

}  // namespace tidelock::client
