#pragma once

#include <bitset>
#include <cstdint>
#include <span>
#include <vector>

#include "base/time.h"
#include "protocol/frontend_id.h"

namespace tidelock::server {

// The threads that run one frontend, each whenever it has time.
struct Crew {
  using Threads = std::bitset<nopaxos::kMaxFrontendThreads>;

  std::uint8_t first = 0;  // It is woken for the frontend's answers.
  Threads all = 1;

  friend bool operator==(const Crew&, const Crew&) = default;
};

// Decides which threads run each of a sequencer's frontends, so that as few are awake as the load
// allows. There is a thread for each frontend, and the first runs them all at first.
//
// It lays the frontends' loads end to end, and cuts that line into equal pieces, one for each
// thread. Two threads that spin share the frontend on their cut. Sleeping ones would both be woken
// for it, so then it goes to one of them. See journal/frontend-threads.md.
class Placement {
 public:
  // The time that each frontend, and each thread, has ever worked.
  struct Worked {
    std::vector<Duration> frontends;
    std::vector<Duration> threads;
  };

  Placement(std::size_t frontends, Instant now);

  [[nodiscard]] bool is_due(Instant now) const { return now - glance_.at >= kGlance; }
  void update(const Worked& worked, bool threads_spin, Instant now);

  // Gives every frontend a thread, until later updates find them idle.
  void scatter();

  [[nodiscard]] const Crew& crew_of(std::size_t frontend) const { return layout_.crews[frontend]; }

 private:
  static constexpr Duration kGlance = 5ms;
  static constexpr Duration kReview = 250ms;

  // The shares of the time in which they worked.
  struct Loads {
    std::vector<double> frontends;
    std::vector<double> threads;
  };

  struct Reading {
    Worked worked;
    Instant at;

    Loads loads_until(const Worked& later, Instant now);  // And it moves on to then.
  };

  struct Layout {
    std::size_t threads = 1;
    bool shares = false;
    std::vector<Crew> crews;
    double fullest = 0;  // The expected load of the fullest thread that has several frontends.

    [[nodiscard]] bool has_several(std::size_t thread) const;
  };

  [[nodiscard]] static Layout lay_out(std::span<const double> loads, std::size_t threads,
                                      bool shares);
  [[nodiscard]] std::size_t threads_lacking(const Loads& glanced);
  void review(const Loads& loads, bool shares);
  void adopt(Layout layout);

  Layout layout_;
  std::vector<unsigned> saturated_for_;  // By thread, in glances.
  Reading glance_;
  Reading review_;
};

}  // namespace tidelock::server
