#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "audit/recorder/witness.h"

namespace tidelock::audit {

// Short leases, which everybody fights over.
inline const std::string kContested = "contested/";
// Leases that outlast the audit, each on a name of its own.
inline const std::string kKept = "kept/";
inline constexpr Millis kKeptFor = std::chrono::hours(12);

// Runs a few clients, which fight over leases until this process gets SIGTERM.
void record(const std::filesystem::path& config_file, History& history, std::uint64_t seed,
            bool with_keeper, bool with_successors, bool with_records);

// Probes ten times a second, with the default timeouts, until this process gets SIGTERM.
void probe(const std::filesystem::path& config_file, History& history);

// Records that the service has no excuse now, and asks for a lease until it gets one. False if it
// gave up, after a minute.
bool demand_progress(Witness& witness);

// Records when a lease ends that would have expired between `stop` and `resume`, had time run on.
void time_an_outage(Witness& witness, const std::function<void()>& stop,
                    const std::function<void()>& resume);

// Once all other clients have ended: records what the service still holds.
void take_census(Witness& witness);

}  // namespace tidelock::audit
