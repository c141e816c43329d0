#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "bench/load/endpoint.h"
#include "bench/load/trailed_client.h"
#include "client/acquirer.h"

namespace tidelock::bench {

inline constexpr Duration kRetryPause = 100ms;  // After a failed renewal or a postponed release.

// What a member of a population is told, and shares with the others on its socket.
struct Script {
  Surroundings& around;
  const Population& population;
  const Draws& draws;
  Instant awake_since;                  // What fell due while it was paused is due from here.
  Carrier carrier = Carrier::kLibrary;  // Of its actors.
};

// One member of a population: a client of the library, and the leases that it holds.
class Actor {
 public:
  Actor(Endpoint& endpoint, const Script& script);
  ~Actor() { held_.clear(); }  // No Holding may outlive its client.

  void perform(Verb verb, Instant due, Instant now);
  void file_leases();  // It has been killed.
  // For the lease that it would renew or release. The second reads what the first has fetched.
  void prefetch_next_pick() const;
  void prefetch_next_lease() const;
  // What every operation touches. It reads nothing.
  [[nodiscard]] static Footprint footprint(const auto& actor) {
    // The client ends with these, which few operations need.
    constexpr std::size_t kRare =
        sizeof(client::Timer) + sizeof(client::KeepAlives) + sizeof(Trail);
    return footprint_of(actor).first(sizeof(Actor) - sizeof(acquirer_) - kRare);
  }
  [[nodiscard]] client::Client& client() { return client_; }

 private:
  using Stub = OpenOffers::Stub;
  static constexpr std::size_t kHeldInline = 3;

  struct Held {
    std::shared_ptr<client::Holding> holding;
    Token token;
    Stub last_renewal;
    std::unique_ptr<client::Timer> release_timer;
    std::unique_ptr<client::Timer> retry_timer;

    // A lapsed lease is not released until a renewal has shown whether it survived. If the release
    // found it gone, nobody could tell whether it had expired before the release was called.
    [[nodiscard]] bool lapsed(Instant now) const {
      return holding->standing(now) == client::Standing::kLapsed;
    }
  };

  [[nodiscard]] Stub begin(Instant due, Instant now);
  void ask(Verb verb, Stub offer, Instant now);
  void acquire(Stub offer, Duration wait, Instant now);
  void acquire_all(Stub offer, Instant now);
  void renew(Stub offer, Held& held, Instant now);
  void retry(Held& held, Instant now);
  void release(Stub offer, Held& held, Instant now);

  client::ReplyHandler offer_auto_renewal(const client::Holding& holding, Instant due, Instant now);

  [[nodiscard]] client::ReplyHandler completes(Stub offer) const;
  client::Claim claim_for(Stub offer);
  void keep(std::shared_ptr<client::Holding> holding, Instant now);
  [[nodiscard]] std::size_t next_pick() const { return next_pick_ * held_.size() >> 32; }
  Held* pick_held(Instant now);
  void drop(Held& held);

  Endpoint& endpoint_;
  const Script& script_;
  nopaxos::CallId last_call_;
  std::uint32_t next_pick_ = 0;  // Drawn ahead of time.
  absl::InlinedVector<Held, kHeldInline> held_;
  TrailedClient client_;
  client::Acquirer acquirer_;  // Last, since few operations need it.
};

}  // namespace tidelock::bench
