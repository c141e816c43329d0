#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "bench/history/operation.h"
#include "bench/load/ring.h"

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
    std::uint64_t preloads_seen_held = 0;
    std::array<char, 512> failure{};
  };

  std::shared_ptr<Header> header = make_shared_across_fork<Header>();
  Ring<Operation> operations;
  Ring<Offer> offers;
};

}  // namespace tidelock::bench
