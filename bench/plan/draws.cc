#include "bench/plan/draws.h"

#include <algorithm>
#include <cmath>

namespace tidelock::bench {
namespace {

template <std::integral T>
T draw(Range<T> range, Random& random) {
  return std::uniform_int_distribution<T>(range.least, range.most)(random);
}

}  // namespace

Random random_for(std::uint64_t seed, std::initializer_list<std::uint64_t> purpose) {
  Random random(seed);
  for (const std::uint64_t word : purpose) random = Random(random() + word);
  return random;
}

std::size_t draw_below(std::size_t bound, Random& random) {
  return draw(Range<std::size_t>{0, bound - 1}, random);
}

Duration draw(Range<Duration> range, Random& random) {
  return Duration(draw(Range<Duration::rep>{range.least.count(), range.most.count()}, random));
}

Draws::Draws(const Population& population, const Names& names)
    : population_(population),
      first_name_(names.first(population.keys.prefix)),
      verbs_(population.mix.begin(), population.mix.end()) {
  if (population.keys.zipf > 0) ranks_.emplace(population.keys.count, population.keys.zipf);
}

NameId Draws::name(Random& random) const {
  return first_name_ + (ranks_ ? (*ranks_)(random) : draw_below(population_.keys.count, random));
}

std::vector<NameId> Draws::gang(Random& random) const {
  std::vector<NameId> names;
  for (std::uint32_t size = draw(population_.gang, random); names.size() < size;) {
    // Drawing again might take for ever under a steep distribution, so take the next free name.
    NameId next = name(random);
    while (std::ranges::count(names, next) > 0) {
      next = first_name_ + (next + 1 - first_name_) % population_.keys.count;
    }
    names.push_back(next);
  }
  return names;
}

leases::Terms Draws::terms(Random& random) const {
  const bool shared = std::bernoulli_distribution(population_.shared_percent / 100)(random);
  leases::Terms terms{.ttl = std::chrono::round<leases::Millis>(draw(population_.ttl, random)),
                      .limit = shared ? leases::kShared : leases::kExclusive,
                      .value = Bytes(draw(population_.value_bytes, random), ' ')};
  std::uint64_t bits = random();
  for (char& letter : terms.value)
    letter = static_cast<char>('a' + (bits = std::rotr(bits, 5)) % 16);
  return terms;
}

Arrivals::Arrivals(const Population& population, double fraction, Duration from, Random& random)
    : population_(&population), fraction_(fraction), next_(from) {
  advance(random);
}

// The next arrival comes when the rate, summed over time, reaches an exponential draw.
void Arrivals::advance(Random& random) {
  for (double owed = std::exponential_distribution()(random); next_ != Duration::max();) {
    const double rate = population_->rate_at(next_) * fraction_;
    const Duration change = population_->next_rate_change(next_);
    const double until_change = rate * (in_seconds(change) - in_seconds(next_));
    if (owed < until_change) {
      next_ += from_seconds(owed / rate);
      return;
    }
    owed -= until_change;
    next_ = change;
  }
}

}  // namespace tidelock::bench
