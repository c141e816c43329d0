#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <random>
#include <vector>

#include "leases/machine/crew.h"

namespace tidelock::support {

// Has no thread. It runs the lanes in an order that a seed draws, each either before the router
// goes on or as late as it may.
class ShuffledCrew final : public leases::Crew {
 public:
  explicit ShuffledCrew(std::uint64_t seed) : random_(seed) {}

  void start(std::size_t parts, const Work& work) override {
    ++runs;
    work_ = &work;
    left_.resize(parts);
    std::iota(left_.begin(), left_.end(), 0);
    std::ranges::shuffle(left_, random_);
    do_all_but(random_() % (parts + 1));
  }
  void finish() override { do_all_but(0); }

  std::size_t runs = 0;

 private:
  void do_all_but(std::size_t count) {
    for (; left_.size() > count; left_.pop_back()) (*work_)(left_.back());
  }

  std::mt19937_64 random_;
  const Work* work_ = nullptr;
  std::vector<std::size_t> left_;
};

}  // namespace tidelock::support
