// What `accept-loss` must know before it begins a new history: that no other part of the cluster
// can still serve. Silence proves nothing, so every server is accounted for.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "admin/recovery/loss_roll.h"

namespace tidelock::server {

// The replicas and sequencers. Proxies and controllers keep nothing that could continue a history.
[[nodiscard]] std::vector<Member> roll_of(const config::Config& config);

// Those that answered, and have other addresses for the replicas than the roll allows.
[[nodiscard]] std::vector<Member> with_other_members(const ClusterStatus& status,
                                                     const LossRoll& roll);

// The operator's word that these cannot answer, and that their disks may be given up.
struct Destroyed {
  std::set<Member> members;
  std::set<std::uint8_t> spares;

  // Takes a label, such as replica-3 or spare-0. Throws Error if `config` has no such server.
  void add(const std::string& label, const config::Config& config);
  [[nodiscard]] bool empty() const { return members.empty() && spares.empty(); }
};

// Nothing if each server on the roll either answered and agrees with it on the members, or is
// named as `destroyed`, and none hears a replica other than those that answered. Each spare must
// be heard as idle, or be named too.
[[nodiscard]] std::optional<std::string> objection_from_roll_call(const ClusterStatus& status,
                                                                  const LossRoll& roll,
                                                                  const Destroyed& destroyed);

}  // namespace tidelock::server
