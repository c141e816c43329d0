// The random choices of a generated log. An expression that uses them must draw at most once,
// except in a braced list, since only there does C++ fix the order of evaluation.
#pragma once

#include <deque>

#include "golden/transcript.h"

namespace tidelock::leases {

class Dice {
 public:
  explicit Dice(Transcript& log) : source_(log) {}

  std::uint64_t below(std::uint64_t bound) { return source_.below(bound); }
  std::uint32_t few(std::uint32_t most) { return 1 + below(most); }
  bool one_in(std::uint64_t times) { return below(times) == 0; }
  template <class T>
  T& pick(std::deque<T>& recent) {
    return recent[below(recent.size())];
  }
  template <class T>
  static void remember(std::deque<T>& recent, T item, std::size_t most) {
    recent.push_back(std::move(item));
    if (recent.size() > most) recent.pop_front();
  }

 private:
  Transcript& source_;
};

}  // namespace tidelock::leases
