#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "leases/operations/operations.h"
#include "seal/role_keys.h"

namespace tidelock::gateway {

// The highest token that any caller of this process was issued, through any thread and as any
// principal. Tokens only grow, so a later grant at or below it shows that the cluster has lost
// committed writes. Asking again drives the tokens past the floor, so no grant counts while that
// loss lasts.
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

// A new cluster at the same addresses may have lower tokens, and has lost nothing. So there is one
// floor for each cluster key. Any thread may use this.
class TokenFloors {
 public:
  [[nodiscard]] std::shared_ptr<TokenFloor> floor_for(const seal::PrincipalKey& key) {
    const std::scoped_lock lock(mutex_);
    // Forged keys are never issued a token, so their floors go.
    std::erase_if(floors_, [](const auto& entry) {
      return entry.second.use_count() == 1 && entry.second->highest() == leases::Token{};
    });
    std::shared_ptr<TokenFloor>& floor = floors_[Bytes(seal::bytes_of(key.sequencers))];
    if (!floor) floor = std::make_shared<TokenFloor>();
    return floor;
  }

 private:
  std::mutex mutex_;
  std::map<Bytes, std::shared_ptr<TokenFloor>> floors_;  // By the sequencers' public key.
};

}  // namespace tidelock::gateway
