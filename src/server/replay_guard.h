#pragma once

#include <cstdint>
#include <utility>
#include <variant>

#include "base/entropy.h"
#include "base/overloaded.h"
#include "server/reports.h"

namespace tidelock::server {

// Keeps a server from obeying an operator's order twice, or long after it was given. The seal's
// replay windows cannot: every command is a new sender, and a server remembers only a few senders.
class ReplayGuard {
 public:
  static constexpr Duration kChallengeLasts = 5s;

  explicit ReplayGuard(Entropy entropy) : entropy_(std::move(entropy)), nonce_(entropy_()) {}

  [[nodiscard]] Challenge challenge(Instant now) const { return {nonce_, now}; }

  // Whether to obey. An order that can change something voids every challenge issued before it.
  [[nodiscard]] bool admit(const Numbered<Order>& order, Instant now) {
    if (order.challenge.nonce != nonce_ || order.challenge.issued_at < now - kChallengeLasts) {
      return false;
    }
    if (can_change_something(order.body)) nonce_ = entropy_();
    return true;
  }

 private:
  // There is no default, so a new order does not compile until it is listed here.
  static bool can_change_something(const Order& order) {
    const auto kinds = Overloaded{
        [](const Inquire&) { return false; },
        [](const ReadBackup&) { return false; },
        [](const ReadConfig&) { return false; },
        [](const ReadMembers&) { return false; },
        [](const ReadMembersBeyondDamage&) { return false; },
        [](const ReadTail&) { return false; },
        [](const AcceptLoss&) { return true; },
        [](const BeginBackup&) { return true; },
        [](const ChangeConfig&) { return true; },
        [](const GiveHolds&) { return true; },
        [](const HandOver&) { return true; },
        [](const MoveIn&) { return true; },
        [](const ReadAddresses&) { return true; },  // The server then sends to them.
        [](const TakeOver&) { return true; },
        [](const TrustDisks&) { return true; },
    };
    return std::visit(kinds, order);
  }

  Entropy entropy_;
  std::uint64_t nonce_;
};

}  // namespace tidelock::server
