// A workload file, as bench/workloads/README.md describes it.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "net/faults.h"
#include "server/member.h"

namespace tidelock::bench {

inline double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
inline Duration from_seconds(double count) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(count));
}

inline constexpr Duration kLongestRun = 12h;
inline constexpr double kRenewalPeriod = 0.32;  // Of its TTL, for a lease that renews by itself.

// Both ends are included.
template <class T>
struct Range {
  T least{};
  T most{};
};

// What an arrival asks its client to do.
enum class Verb : std::uint8_t { kRenew, kAcquire, kRelease, kGet, kAcquireWait, kAcquireAll };
inline constexpr std::array<std::string_view, 6> kVerbNames{"renew", "acquire",      "release",
                                                            "get",   "acquire_wait", "acquire_all"};

struct Keys {
  std::string prefix;
  std::uint32_t count = 0;
  double zipf = 0;
};

struct Burst {
  Duration at{};
  Duration length{};
  double factor = 1;
};

struct Zone {
  std::string name;
  std::vector<server::Member> servers;
  std::array<Duration, net::kMaxZones> delays{};  // To the others, by their numbers.
};

struct Population {
  std::string name;
  std::uint32_t count = 0;
  double ops_per_second = 0;
  std::array<double, kVerbNames.size()> mix{};
  Keys keys;
  Range<Duration> ttl;
  Range<std::uint32_t> value_bytes;
  Duration wait{};
  std::optional<Range<Duration>> hold;
  Range<std::uint32_t> gang;
  double shared_percent = 0;
  bool auto_renew = false;
  bool calls_on_return = false;  // After a kill, all members make a call at the same instant.
  std::uint32_t clients_per_socket = 1;
  net::Zone zone = 0;
  std::vector<Burst> bursts;

  [[nodiscard]] std::uint32_t sockets() const {
    return (count + clients_per_socket - 1) / clients_per_socket;
  }
  [[nodiscard]] double share_of(Verb verb) const;
  // Operations a second at `time`, which counts from the end of the warm-up.
  [[nodiscard]] double rate_at(Duration time) const;
  // The first moment after `time` at which a burst begins or ends, or Duration::max().
  [[nodiscard]] Duration next_rate_change(Duration time) const;
};

struct Watchers {
  std::string name;
  std::uint32_t count = 0;
  Keys keys;                     // Of some population. With an empty prefix, all names.
  std::uint32_t names_each = 0;  // A power of ten, or zero if each watches all of them.
  std::uint32_t per_socket = 1;
};

struct Target {
  enum class Kind : std::uint8_t {
    kSequencer,
    kController,
    kLeader,
    kFollower,
    kAllReplicas,
    kProxy,
    kAllProxies,
    kClients,
    kZone,
  };

  Kind kind = Kind::kSequencer;
  std::string text;            // As the file has it.
  std::size_t population = 0;  // These two are for kClients.
  double percent = 0;
  std::vector<server::Member> servers;  // These two are for kZone.
  net::Zone zone = 0;

  [[nodiscard]] std::uint32_t count(server::Member::Role role) const;  // Among `servers`.
  [[nodiscard]] bool replicas() const {
    return kind == Kind::kLeader || kind == Kind::kFollower || kind == Kind::kAllReplicas;
  }
};

enum class Action : std::uint8_t {
  kKill,
  kStop,
  kPause,
  kIsolate,
  kDeafen,
  kCut,
  kSlowDisk,
  kThrottleDisk,
  kWipe,
  kRollback,
  kStarve,
};
inline constexpr std::array<std::string_view, 11> kActionNames{
    "kill",      "stop",          "pause", "isolate",  "deafen", "cut",
    "slow-disk", "throttle-disk", "wipe",  "rollback", "starve"};

struct Fault {
  Duration at{};
  std::optional<Duration> length;  // Without one it is never undone.
  Action action = Action::kKill;
  Target target;
  std::optional<Target> from;

  [[nodiscard]] std::string label() const;
};

struct FloodPlan {
  double datagrams_per_second = 0;
  std::uint32_t calls_per_datagram = 0;
  std::uint32_t connections = 0;
  std::string_view source = "127.66.6.6:0";  // The bench's honest clients begin at 127.128.0.1.
};

struct Workload {
  std::string name;
  Duration length{};
  Duration warmup{};
  std::uint32_t preload = 0;
  std::vector<Population> populations;
  std::vector<Watchers> watchers;
  std::uint32_t proxies = 0;
  std::vector<Zone> zones;  // They are numbered from 1.
  net::Weather network;
  double junk_per_second = 0;
  FloodPlan flood;
  std::vector<Fault> faults;

  [[nodiscard]] double peak_rate() const;
  [[nodiscard]] double peak_rate(const Population& population) const;
  // These are estimates, for sizing. They include the warm-up.
  [[nodiscard]] double expected_arrivals(const Population& population) const;
  [[nodiscard]] double expected_leases(const Population& population) const;  // At one time.
  [[nodiscard]] double automatic_renewal_rate(const Population& population) const;
  [[nodiscard]] double expected_operations() const;  // The preload's too.
  // Whether its faults strike all proxies, or a majority of the replicas at once. Only then may a
  // running holder's local validity lapse.
  [[nodiscard]] bool has_outage() const;
  // Whether the faults keep most proxies out of service at `time`. A proxy that has been out for
  // `limit` no longer counts as one.
  [[nodiscard]] bool most_proxies_down(Duration time, Duration limit) const;
};

// Throws an Error that names any key that is unknown, missing or out of range.
Workload parse_workload(std::string_view text, const std::string& source);

}  // namespace tidelock::bench
