#pragma once

#include <span>

#include "bench/load/crowd.h"

namespace tidelock::bench {

struct Member {
  Household* household = nullptr;
  std::optional<Actor>* actor = nullptr;
  ClientRow* row = nullptr;  // If it has one, the actor only makes the calls that rows do not.
};

// Connects and registers some members of a crowd, a window of them at a time.
class Enrolment {
 public:
  Enrolment(Crowd& crowd, std::span<const Member> members) : crowd_(crowd), members_(members) {}

  // Call it between the crowd's turns. True once all are registered. Throws Error if one cannot be.
  [[nodiscard]] bool go_on();

 private:
  Crowd& crowd_;
  std::span<const Member> members_;
  std::size_t asked_ = 0;
  std::size_t enrolled_ = 0;
  Instant last_enrolled_;
};

}  // namespace tidelock::bench
