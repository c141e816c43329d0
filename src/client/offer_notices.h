#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <utility>

#include "client/timer.h"
#include "leases/operations/operations.h"

namespace tidelock::client {

// Hands each Offer that a connection receives to those who wait for it.
class OfferNotices {
 public:
  // Makes `timer` due at each notice for `token`. The timer must be of the connection's schedule.
  // Both may outlive the connection, since a host may destroy a client before its calls.
  class Subscription {
   public:
    Subscription(OfferNotices& notices, leases::Token token, Timer& timer)
        : notices_(&notices), token_(token), number_(++notices.last_number_), timer_(timer) {
      notices.all_.emplace(std::pair(token_, number_), this);
    }
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;
    ~Subscription() {
      if (notices_ != nullptr) notices_->all_.erase({token_, number_});
    }

   private:
    friend class OfferNotices;

    OfferNotices* notices_;
    leases::Token token_;
    std::uint64_t number_;
    Timer& timer_;
  };

  OfferNotices() = default;
  OfferNotices(const OfferNotices&) = delete;
  OfferNotices& operator=(const OfferNotices&) = delete;
  ~OfferNotices() {
    for (const auto& [key, each] : all_) {
      each->timer_.set(kNever);
      each->notices_ = nullptr;
    }
  }

  void deliver(leases::Token token, Instant now) {
    for (auto it = all_.lower_bound({token, 0}); it != all_.end() && it->first.first == token; ++it)
      it->second->timer_.set(now);
  }
  [[nodiscard]] std::size_t waiters() const { return all_.size(); }

 private:
  absl::btree_map<std::pair<leases::Token, std::uint64_t>, Subscription*> all_;
  std::uint64_t last_number_ = 0;
};

}  // namespace tidelock::client
