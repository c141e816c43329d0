#pragma once

#include <cstddef>
#include <functional>

namespace tidelock::leases {

// Whoever runs the side lanes while the router goes on. No result depends on how or when.
//
// It does rounds, one after another. A round calls its work with each number below kParts, in any
// order and on any threads, and once all of those have returned, with kParts itself.
class Crew {
 public:
  using Work = std::function<void(std::size_t)>;
  static constexpr std::size_t kParts = 4;
  static constexpr std::size_t kMostRounds = 8;  // That are unfinished.

  virtual ~Crew() = default;

  virtual void add_round(const Work& work) = 0;  // It must last until the round is finished.
  // Returns once at most so many rounds are unfinished, and says how many are.
  virtual std::size_t finish_all_but(std::size_t rounds) = 0;
};

}  // namespace tidelock::leases
