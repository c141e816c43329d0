#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <numeric>
#include <random>
#include <vector>

#include "leases/machine/crew.h"

namespace tidelock::support {

// Has no thread. A seed draws the order of the lanes, and how far they get whenever it is called.
class ShuffledCrew final : public leases::Crew {
 public:
  explicit ShuffledCrew(std::uint64_t seed) : random_(seed) {}

  void add_round(const Work& work) override {
    ++runs;
    std::vector<std::size_t> parts(kParts + 1);
    std::iota(parts.rbegin(), parts.rend(), 0);
    std::shuffle(parts.begin() + 1, parts.end(), random_);
    rounds_.push_back({&work, std::move(parts)});
  }
  std::size_t finish_all_but(std::size_t rounds) override {
    std::size_t calls = random_() % 2 == 0 ? 0 : random_() % (3 * kParts);
    for (; !rounds_.empty() && (calls > 0 || rounds_.size() > rounds); calls -= calls > 0 ? 1 : 0) {
      auto& [work, parts] = rounds_.front();
      (*work)(parts.back());
      parts.pop_back();
      if (parts.empty()) rounds_.pop_front();
    }
    return rounds_.size();
  }

  std::size_t runs = 0;

 private:
  struct Round {
    const Work* work = nullptr;
    std::vector<std::size_t> parts;  // The last is next.
  };

  std::mt19937_64 random_;
  std::deque<Round> rounds_;
};

}  // namespace tidelock::support
