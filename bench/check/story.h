// All that the answers about one name reveal of its leases and its wait queue.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "bench/check/checker.h"

namespace tidelock::bench {

// A moment, and the operation that vouches for it.
struct Evidence {
  Instant time;
  const Operation* witness = nullptr;

  void raise(const Evidence& other) {
    if (other.time > time) *this = other;
  }
  void lower(const Evidence& other) {
    if (other.time < time) *this = other;
  }
};

// One lease, from its grant to its end.
struct Tenure {
  const Operation* grant = nullptr;
  const Operation* release = nullptr;  // The first that was sent, whatever became of it.
  Instant asked;                       // For a waiter: when it asked to join the wait queue.
  Instant deadline;       // It does not expire before this, since lease time never gains.
  Evidence alive;         // It had not ended before this.
  Evidence gone{kNever};  // It had ended by this. Lease time may pause, so no TTL tells us that.

  [[nodiscard]] bool exclusive() const { return grant->limit == leases::kExclusive; }
  [[nodiscard]] Instant given_up() const { return release ? release->sent : kNever; }
  [[nodiscard]] Instant release_called() const {
    return grant->release_called == Instant{} ? given_up() : grant->release_called;
  }
  [[nodiscard]] Instant held_until() const {
    return std::max(alive.time, std::min(deadline, given_up()));
  }
};

struct Waiter {
  const Operation* request = nullptr;  // It was queued, or may have been.
  const Operation* grant = nullptr;
  Instant gave_up = kNever;    // It first sent a release of its place.
  Instant gone = kNever;       // It had left the wait queue by this.
  Instant heard;               // The service last heard from it no sooner than this.
  Duration longest_silence{};  // The service cannot have gone longer without hearing from it.
};

class Story {
 public:
  // `operations` are in the order in which they were sent.
  Story(std::span<const Operation* const> operations, Clocks clocks);
  Story(const Story&) = delete;

  // The lease with this token, if a client was told of one.
  [[nodiscard]] const Tenure* tenure(Token token) const;

  std::span<const Operation* const> operations;
  Clocks clocks;
  std::vector<Tenure> tenures;           // By token, which is the order in which they were granted.
  std::vector<const Tenure*> by_answer;  // The same, in the order in which their clients knew.
  std::vector<Waiter> waiters;
  std::vector<const Operation*> doubtful;  // Acquires that may have been granted, unbeknown.

 private:
  [[nodiscard]] std::size_t position(Token token) const;
  void gather_claims();
  Instant follow_waiter(const Operation& operation);
  void hear_from_holders();
  void hear_from_sightings();
  void hear_from_successors();

  absl::flat_hash_map<Token, std::size_t> waiter_indexes_;  // Positions in `waiters`.
};

}  // namespace tidelock::bench
