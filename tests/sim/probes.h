// Counts of the hard cases that a run reached. One that no seed reaches is a hole in the tests.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <string_view>

#include "frontend/stats.h"
#include "nopaxos/events.h"

namespace tidelock::sim {

// The simulator's own. Every nopaxos::Event and Reason, fault and trial is a probe too.
inline constexpr auto kProbeNames = std::to_array<std::string_view>({
    "restarted verified",
    "restarted unproven",
    "restarted lost",
    "stopped by its disk",
    "loss abandoned",
    "old cluster lifted",
    "upgrade finalized",
    "compact batch",
    "relays changed",
    "relaying ended",
    "configuration changed",
    "operator trusted the disks",

    "controller stepped in",
    "controller killed a sequencer",
    "served by a bare majority",
    "write repeated",
    "write not executed",
    "outcome unknown",
    "client evicted",
    "granted too late",
    "lapsed lease renewed",
    "keep-alive repeated",
    "seat reused",
    "seat not kept",
    "place kept alive",
    "turn told by keep-alive",
    "ticket redeemed",
    "candidate passed over",
    "gang granted",
    "adopted with its token",
    "adopted with a new token",
    "condition failed",
    "cordon lifted",
    "granted to a preemptor",
    "stopped by revocation",
    "expiry watched",
    "watch resumed",
    "history gone",
    "mirror compared",
    "watch from a made-up revision",
    "committed",
    "committed in parts",
    "commit deferred",
    "guard failed",
    "anchor renewed",
    "anchor revoked with records",
    "anchor expired with records",
    "records watched",
    "history of records gone",
    "campaign won",
    "new leader observed",
});

inline constexpr auto kFrontendProbes =
    std::to_array<std::pair<std::string_view, std::uint64_t frontend::Stats::*>>({
        {"frontend absorbed a copy", &frontend::Stats::copies_absorbed},
        {"frontend answered from memory", &frontend::Stats::copies_answered},
        {"frontend deferred a call", &frontend::Stats::deferrals},
        {"frontend refused a call", &frontend::Stats::refused_overloaded},
        {"frontend repeated a push", &frontend::Stats::pushes_repeated},
        {"frontend forwarded a call again", &frontend::Stats::resent},
    });

class Probes {
 public:
  void hit(std::string_view name, std::uint64_t times = 1) { counts_[name] += times; }
  void add(const nopaxos::Events& events) {
    for (std::size_t i = 0; i < events.counts.size(); ++i) {
      hit(nopaxos::kEventNames[i], events.counts[i]);
    }
  }
  void add(const frontend::Stats& stats) {
    for (const auto& [name, counter] : kFrontendProbes) hit(name, stats.*counter);
  }
  void add(const Probes& other) {
    for (const auto& [name, times] : other.counts_) hit(name, times);
  }

  [[nodiscard]] std::uint64_t operator[](std::string_view name) const {
    return counts_.contains(name) ? counts_.at(name) : 0;
  }
  [[nodiscard]] const auto& counts() const { return counts_; }

 private:
  std::map<std::string_view, std::uint64_t> counts_;  // The names are all literals.
};

}  // namespace tidelock::sim
