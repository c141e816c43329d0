#include "admin/moves.h"

#include <algorithm>
#include <map>

#include "admin/operator.h"

namespace tidelock::server {
namespace {

// A server that missed a `replace` still sends to the old machine, so one server's word is too
// little.
std::vector<config::Move> moves_by_most(const std::vector<ReplicaAddresses>& answers,
                                        const config::Config& config) {
  std::vector<config::Move> moves;
  for (std::size_t index = 0; index < config.replicas.size(); ++index) {
    const config::Replica& replica = config.replicas[index];
    std::map<Bytes, std::size_t> users;
    for (const ReplicaAddresses& answer : answers) ++users[answer.by_index[index]];
    for (const auto& [address, count] : users) {
      if (2 * count <= answers.size() || address.empty() || replica.vacant()) continue;
      if (address != replica.address.text()) {
        moves.push_back(
            {static_cast<std::uint8_t>(index), replica.id, net::HostPort::parse(address)});
      }
    }
  }
  return moves;
}

enum class Presence : std::uint8_t { kSilent, kAnswers, kVotes };

Presence presence(const ClusterStatus& status, std::uint8_t replica) {
  if (status.in_view(replica)) return Presence::kVotes;
  return status.replicas[replica] ? Presence::kAnswers : Presence::kSilent;
}

}  // namespace

std::vector<config::Move> find_moves(const config::Config& config, seal::KeyRole role) {
  const seal::KeyringWatch keys(config.cluster_key, role);
  Operator admin(config, keys, 0s);
  std::vector<config::Move> moves = moves_by_most(admin.locate_replicas(), config);
  if (moves.empty()) return {};
  const ClusterStatus here = admin.survey(admin.survey_timeout());
  std::erase_if(moves, [&](const config::Move& move) { return here.in_view(move.index); });
  if (moves.empty()) return {};
  const config::Config moved = with_moves(config, moves);
  const ClusterStatus there = Operator(moved, keys).survey(admin.survey_timeout());
  std::erase_if(moves, [&](const config::Move& move) {
    return presence(there, move.index) <= presence(here, move.index);
  });
  return moves;
}

bool suggests_moves(const ClusterStatus& status, const config::Config& config) {
  const auto disagrees = [ours = digest_addresses(config)](const auto& report) {
    return report && report->peers.replica_addresses != ours;
  };
  const auto is_in_view = [&](std::uint8_t index) { return status.in_view(index); };
  return !std::ranges::all_of(status.indexes(Member::Role::kReplica), is_in_view) &&
         (std::ranges::any_of(status.replicas, disagrees) ||
          std::ranges::any_of(status.sequencers, disagrees));
}

}  // namespace tidelock::server
