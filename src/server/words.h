// How logs and `tidelock status` name things.
#pragma once

#include <array>
#include <string_view>

#include "nopaxos/status.h"

namespace tidelock::server {

constexpr std::string_view name(nopaxos::ReplicaStatus::Phase phase) {
  return std::array{"leaderless", "changing-view", "catching-up", "following", "leading"}.at(
      static_cast<std::size_t>(phase));
}

constexpr std::string_view name(nopaxos::Trust trust) {
  return std::array{"lost", "unproven", "verified"}.at(static_cast<std::size_t>(trust));
}

}  // namespace tidelock::server
