#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "bench/history/operation.h"
#include "bench/load/memory.h"

namespace tidelock::bench {

// What a worker tells its parent, and the one thing that it is told: when to start.
struct Ledger {
  enum class Stage : std::uint8_t { kSettingUp, kReady, kFinished };

  struct Header {
    std::atomic<Stage> stage = Stage::kSettingUp;
    std::atomic<Instant> start = kNever;  // Of the measured time.
    Instant ended;
    std::uint64_t datagrams = 0;  // These two are of the measured time.
    Duration cpu{};
    std::array<char, 512> failure{};
  };

  explicit Ledger(std::size_t capacity) : operations(capacity), offers(capacity) {}

  std::shared_ptr<Header> header = make_shared_across_fork<Header>();
  Tape<Operation> operations;
  Tape<Offer> offers;
};

}  // namespace tidelock::bench
