#pragma once

#include <array>
#include <optional>

#include "admin/cluster_status.h"

namespace tidelock::server {

// Decides, from a series of surveys, which replica a spare should replace. See docs/zones.md.
class SparePolicy {
 public:
  explicit SparePolicy(config::Spare spare) : spare_(std::move(spare)) {}

  // `config` has the present members. Returns a voter to replace, or else another spare to
  // remove, which died as a learner or before it had made the group odd again.
  [[nodiscard]] std::optional<std::uint8_t> observe(const ClusterStatus& status,
                                                    const config::Config& config, Instant now);

  [[nodiscard]] bool is_dead(std::uint8_t replica) const {
    return dead_for(replica, spare_.replace_after);
  }

  void follow(config::Spare spare) { spare_ = std::move(spare); }  // Its file has been read again.

 private:
  struct Absence {
    nopaxos::MemberId member;
    std::optional<Duration> length;  // Nothing while the replica lives.
  };

  void time_absences(const ClusterStatus& status, const config::Config& config, Instant now);
  [[nodiscard]] bool dead_for(std::uint8_t replica, Duration time) const;

  config::Spare spare_;
  Instant observed_at_;
  std::array<Absence, nopaxos::kMaxReplicas> absences_{};
};

}  // namespace tidelock::server
