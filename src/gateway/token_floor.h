#pragma once

#include <atomic>

#include "leases/operations.h"

namespace tidelock::gateway {

// The highest token that any caller of this process was issued, through any thread and with any
// key. Tokens only grow, so a later grant at or below it shows that the cluster has lost saved
// writes. Asking again drives the tokens past the floor, so no grant counts while that loss lasts.
class TokenFloor {
 public:
  [[nodiscard]] leases::Token highest() const { return highest_; }
  void raise(leases::Token issued) {
    leases::Token seen = highest_;
    while (seen < issued && !highest_.compare_exchange_weak(seen, issued)) continue;
  }

  [[nodiscard]] bool has_loss() const { return has_loss_; }
  // True for only the first thread to see a loss. That thread must end it.
  [[nodiscard]] bool begin_loss() { return !has_loss_.exchange(true); }
  void end_loss() { has_loss_ = false; }

 private:
  std::atomic<leases::Token> highest_;
  std::atomic<bool> has_loss_ = false;
};

}  // namespace tidelock::gateway
