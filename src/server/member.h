#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "config/config.h"

namespace tidelock::server {

// A server's place in the configuration. The process that runs there may change.
struct Member {
  enum class Role : std::uint8_t { kReplica, kSequencer, kController, kLast = kController };

  Role role = Role::kReplica;
  std::uint8_t index = 0;

  [[nodiscard]] std::string role_name() const;  // Also the command that runs it.
  [[nodiscard]] std::string name() const;       // "replica 3"

  friend constexpr auto operator<=>(Member, Member) = default;
};

constexpr Member replica_member(std::uint8_t index) { return {Member::Role::kReplica, index}; }
constexpr Member sequencer_member(std::uint8_t index) { return {Member::Role::kSequencer, index}; }
constexpr Member controller_member(std::uint8_t index) {
  return {Member::Role::kController, index};
}

[[nodiscard]] std::vector<Member> members_of(const config::Config& config);

// Where `member` hears from other servers and from operators. Throws Error if there is no such one.
[[nodiscard]] const net::Address& address_of(Member member, const config::Config& config);

}  // namespace tidelock::server
