#pragma once

#include <cstdint>
#include <utility>
#include <variant>

#include "base/entropy.h"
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
    const bool only_reads = std::holds_alternative<Inquire>(order.body) ||
                            std::holds_alternative<ReadBackup>(order.body);
    if (!only_reads) nonce_ = entropy_();
    return true;
  }

 private:
  Entropy entropy_;
  std::uint64_t nonce_;
};

}  // namespace tidelock::server
