#pragma once

#include "bench/load/crowd.h"

namespace tidelock::bench {

// Takes one worker's share of the preloaded leases, and later looks whether they are still held.
class Preloader {
 public:
  Preloader(Crowd& crowd, const Script& script, Share share);

  void load(Duration ttl);  // Throws Error if one is not granted.
  [[nodiscard]] PreloadSample look_at_sample();

 private:
  [[nodiscard]] client::Client& client() { return household_.actors.front()->client(); }
  [[nodiscard]] Bytes name(std::uint32_t position) const;
  void wait_until_at_most(std::size_t requests);

  Crowd& crowd_;
  Household& household_;
  Share share_;
  std::uint32_t count_;
  std::size_t in_flight_ = 0;
};

}  // namespace tidelock::bench
