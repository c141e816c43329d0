// The random choices that a workload describes.
#pragma once

#include <boost/random/discrete_distribution.hpp>

#include <initializer_list>
#include <optional>
#include <random>
#include <vector>

#include "bench/plan/plan.h"
#include "bench/plan/random.h"
#include "bench/plan/zipf.h"
#include "leases/operations/operations.h"

namespace tidelock::bench {

// Each `purpose` has a stream of its own, so that one does not shift another's draws.
[[nodiscard]] Random random_for(std::uint64_t seed, std::initializer_list<std::uint64_t> purpose);

[[nodiscard]] std::size_t draw_below(std::size_t bound, Random& random);
[[nodiscard]] Duration draw(Range<Duration> range, Random& random);

// What the members of one population ask for.
class Draws {
 public:
  Draws(const Population& population, const Names& names);

  [[nodiscard]] Verb verb(Random& random) const { return static_cast<Verb>(verbs_(random)); }
  [[nodiscard]] NameId name(Random& random) const;
  [[nodiscard]] std::vector<NameId> gang(Random& random) const;  // No name twice.
  [[nodiscard]] leases::Terms terms(Random& random) const;

 private:
  const Population& population_;
  NameId first_name_;
  boost::random::discrete_distribution<std::uint32_t> verbs_;
  std::optional<Zipf> ranks_;
};

// Poisson arrivals at a `fraction` of a population's rate. Times count from the end of the warm-up.
class Arrivals {
 public:
  Arrivals(const Population& population, double fraction, Duration from, Random& random);

  [[nodiscard]] Duration next() const { return next_; }  // Duration::max() if there are no more.
  void advance(Random& random);

 private:
  const Population* population_;
  double fraction_;
  Duration next_;
};

}  // namespace tidelock::bench
