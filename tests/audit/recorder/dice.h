#pragma once

#include <chrono>
#include <cstdint>
#include <random>
#include <thread>

namespace tidelock::audit {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(seed) {}

  std::uint64_t roll() { return random_(); }
  std::uint64_t below(std::uint64_t bound) { return roll() % bound; }
  bool one_in(std::uint64_t many) { return below(many) == 0; }
  std::chrono::milliseconds between(std::chrono::milliseconds least,
                                    std::chrono::milliseconds most) {
    return least + std::chrono::milliseconds(below((most - least).count() + 1));
  }
  void sleep_up_to(std::chrono::microseconds most) {
    std::this_thread::sleep_for(std::chrono::microseconds(below(most.count())));
  }

 private:
  std::mt19937_64 random_;
};

}  // namespace tidelock::audit
