#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/config.h"
#include "net/faults.h"
#include "protocol/group.h"

namespace tidelock::server {

// A server's place in the configuration. The process that runs there may change.
struct Member {
  enum class Role : std::uint8_t { kReplica, kSequencer, kController, kProxy, kLast = kProxy };

  Role role = Role::kReplica;
  std::uint8_t index = 0;

  [[nodiscard]] std::string role_name() const;  // Also the command that runs it.
  [[nodiscard]] std::string role_plural() const;
  [[nodiscard]] std::string name() const;   // "replica 3"
  [[nodiscard]] std::string label() const;  // "replica-3", for files, logs and metrics.

  friend constexpr auto operator<=>(Member, Member) = default;
};

constexpr Member replica_member(std::uint8_t index) { return {Member::Role::kReplica, index}; }
constexpr Member sequencer_member(std::uint8_t index) { return {Member::Role::kSequencer, index}; }
constexpr Member controller_member(std::uint8_t index) {
  return {Member::Role::kController, index};
}
constexpr Member proxy_member(std::uint8_t index) { return {Member::Role::kProxy, index}; }

// The protocol does not know controllers.
constexpr Member member_at(nopaxos::Node node) {
  if (node.role == nopaxos::Role::kProxy) return proxy_member(node.index);
  return node.role == nopaxos::Role::kReplica ? replica_member(node.index)
                                              : sequencer_member(node.index);
}
constexpr nopaxos::Node node_of(Member member) {
  if (member.role == Member::Role::kProxy) return nopaxos::proxy_node(member.index);
  return member.role == Member::Role::kReplica ? nopaxos::replica_node(member.index)
                                               : nopaxos::sequencer_node(member.index);
}

// On a fault board, each member is a station, and all clients together are one more.
constexpr net::Station station_of(Member member) {
  return static_cast<std::size_t>(member.role) * nopaxos::kMaxReplicas + member.index;
}
using net::kClientStation;
static_assert(station_of(proxy_member(nopaxos::kMaxProxies - 1)) < kClientStation);

// "replica 3", or "proxies 0, 2".
[[nodiscard]] std::string names_of(Member::Role role, const std::vector<std::uint8_t>& indexes);

[[nodiscard]] bool exists(Member member, const config::Config& config);
void require_member(Member member, const config::Config& config);  // Throws Error unless it exists.
[[nodiscard]] bool is_run_by_controller(Member member, const config::Config& config);
[[nodiscard]] std::vector<Member> members_of(const config::Config& config);
[[nodiscard]] std::set<Member> vacancies_of(const config::Config& config);  // Between its members.
[[nodiscard]] std::vector<nopaxos::Node> nodes_of(const config::Config& config);

[[nodiscard]] nopaxos::MemberId id_of(Member member, const config::Config& config);

// Where `member` hears from other servers and from operators. Throws Error if there is no such one.
[[nodiscard]] const net::HostPort& address_of(Member member, const config::Config& config);

// Where a sequencer or a proxy is reached by clients. It may wait for DNS, and throw Error.
[[nodiscard]] net::Address client_address_of(Member member, const config::Config& config);

}  // namespace tidelock::server
