#pragma once

#include <cstdint>
#include <thread>
#include <vector>

#include "config/config.h"

namespace tidelock::bench {

// Someone with no key who floods a cluster for as long as this lives. Half goes to the sequencers'
// client addresses and half to the addresses that servers use among themselves. Three quarters of
// it have a perfect header, so that each costs a key derivation and a failed tag.
class Junk {
 public:
  Junk(const config::Config& cluster, double per_second, std::uint64_t seed);

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace tidelock::bench
