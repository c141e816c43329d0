#pragma once

#include <array>
#include <deque>
#include <span>
#include <vector>

#include "bench/load/crowd.h"
#include "bench/load/preloader.h"

namespace tidelock::bench {

// One process of the load generator, with its share of every population.
class Worker {
 public:
  // `draws` has one for each population.
  Worker(Surroundings& around, std::span<const Draws> draws, Share share);

  // Connects and registers every client, and preloads leases that last for `preload_ttl`.
  void set_up(Duration preload_ttl);
  // Waits to be told the start, offers the load, and waits a while for the last answers.
  void run();

 private:
  // This worker's part of a population.
  struct Troupe {
    const Draws* draws = nullptr;
    std::uint32_t first_socket = 0;  // In its population.
    std::vector<Household*> households;
    std::vector<Member> members;
    Random random;
    Arrivals arrivals;
    std::array<const Member*, 8> upcoming{};  // Who get the next arrivals, in a ring.
    std::size_t served = 0;
  };
  // Clients fall silent, or return.
  struct Change {
    Duration at{};
    std::vector<Household*> households;
    Action action = Action::kKill;
    bool undo = false;
    const Fault* fault = nullptr;
  };
  // The call that a member makes as it starts again.
  struct Return {
    Troupe* troupe = nullptr;
    Member member;
    Instant due;
  };

  void add_troupe(std::size_t population, const Draws& draws, Share sockets);
  void plan_changes();

  void offer_until(Duration end);
  static const Member& next_member(Troupe& troupe);
  void arrive(Troupe& troupe, Instant now);
  void offer(Troupe& troupe, const Member& member, Instant due, Instant now);
  [[nodiscard]] bool tend_returns();
  void apply(const Change& change);
  void drain();

  Surroundings& around_;
  const Workload& workload_;
  Share share_;
  Crowd crowd_;
  std::vector<Troupe> troupes_;
  std::vector<Change> changes_;  // The latest first.
  std::deque<Return> returns_;   // Those that have yet to be offered.
  std::size_t started_ = 0;      // So many of the first have their new sockets and keys.
  Preloader preloader_;
  Instant start_;
};

}  // namespace tidelock::bench
