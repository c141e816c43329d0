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

// A server that sends to the addresses in `config` is among those that answer.
void drop_own_answer(std::vector<ReplicaAddresses>& answers, const config::Config& config) {
  const auto is_listed = [](const Bytes& address, const config::Replica& replica) {
    return replica.vacant() || address == replica.address.text();
  };
  const auto own = std::ranges::find_if(answers, [&](const ReplicaAddresses& answer) {
    return std::ranges::equal(answer.by_index, config.replicas, is_listed);
  });
  if (own != answers.end()) answers.erase(own);
}

std::vector<config::Move> ask_for_moves(const config::Config& config, seal::KeyRole role,
                                        std::optional<Member> server) {
  const seal::KeyringWatch keys(config.cluster_key, role);
  Operator admin(config, keys, 0s);
  std::vector<ReplicaAddresses> answers = admin.locate_replicas();
  if (server) drop_own_answer(answers, config);
  std::vector<config::Move> moves = moves_by_most(answers, config);
  std::erase_if(moves,
                [&](const config::Move& move) { return replica_member(move.index) == server; });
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

}  // namespace

std::vector<config::Move> find_moves(const config::Config& config, seal::KeyRole role) {
  return ask_for_moves(config, role, std::nullopt);
}

std::vector<config::Move> find_moves_for(Member server, const config::Config& config) {
  return ask_for_moves(config, seal::KeyRole::kCluster, server);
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
