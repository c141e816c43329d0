#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "bench/load/endpoint.h"
#include "client/acquirer.h"

namespace tidelock::bench {

// What a member of a population is told, and shares with the others on its socket.
struct Script {
  Surroundings& around;
  const Population& population;
  const Draws& draws;
  Instant awake_since;  // A release that fell due while it was paused is due from here.
};

// One member of a population: a client of the library, and the leases that it holds.
class Actor {
 public:
  Actor(Endpoint& endpoint, const Script& script);

  void perform(Verb verb, Instant due, Instant now);
  [[nodiscard]] client::Client& client() { return client_; }

 private:
  struct Held {
    std::shared_ptr<client::Holding> holding;
    std::size_t position = 0;  // In held_.
    const Offer* last_renewal = nullptr;
    std::optional<client::Timer> release_timer;
  };

  void acquire(Offer& offer, Duration wait);
  void acquire_all(Offer& offer);
  void renew(Offer& offer, Held& held);
  void release(Offer& offer, Held& held);

  client::Claim claim_for(Offer& offer);
  void keep(std::shared_ptr<client::Holding> holding, Instant now);
  Held* pick_held(Instant now);
  void drop(Held& held);

  Endpoint& endpoint_;
  const Script& script_;
  client::Client client_;
  client::Acquirer acquirer_;
  std::vector<std::unique_ptr<Held>> held_;
};

}  // namespace tidelock::bench
