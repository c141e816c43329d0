#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "bench/history/offer.h"
#include "bench/history/validity_counts.h"
#include "bench/load/ring.h"
#include "bench/plan/workload.h"

namespace tidelock::bench {

// The answers about a sample of the preloaded leases. A read that got no answer is in neither.
struct PreloadSample {
  std::uint64_t held = 0;
  std::uint64_t missing = 0;
};

// What a worker tells its parent, and the one thing that it is told: when to start.
struct Ledger {
  enum class Stage : std::uint8_t { kSettingUp, kReady, kFinished };

  struct Header {
    std::atomic<Stage> stage = Stage::kSettingUp;
    std::atomic<Instant> start = kNever;  // Of the measured time.
    Instant ended;
    std::uint64_t datagrams = 0;  // These five are of the measured time.
    std::uint64_t server_datagrams = 0;
    std::uint64_t keep_alives = 0;
    Duration cpu{};
    Duration busy{};  // All its time, but for its waits.
    ValidityCounts beliefs;
    std::uint64_t names_unread = 0;
    PreloadSample preloads;
    std::array<char, 512> failure{};
    std::array<std::uint32_t, kLongestRun / kWindowLength> datagrams_by_window{};

    void count_datagram(Instant now) {
      const Instant from = start.load(std::memory_order_relaxed);
      if (now >= from && now - from < kLongestRun)
        ++datagrams_by_window[(now - from) / kWindowLength];
    }
  };

  std::shared_ptr<Header> header = make_shared_across_fork<Header>();
  Ring chunks{16 << 20};  // Of records. About a second of a busy worker.
};

}  // namespace tidelock::bench
