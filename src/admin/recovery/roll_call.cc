#include "admin/recovery/roll_call.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/recovery/old_servers.h"
#include "admin/status/idle_spares.h"
#include "base/error.h"

namespace tidelock::server {
namespace {

std::string labels_of(const std::vector<Member>& members) {
  std::vector<std::string> labels;
  std::ranges::transform(members, std::back_inserter(labels), &Member::label);
  return fmt::format("{}", fmt::join(labels, ","));
}

std::string spare_label(std::size_t index) { return fmt::format("spare-{}", index); }

// Whether a server that answered us hears, as that replica, a process which did not answer us. That
// process is cut off from this machine, or its host name leads elsewhere from here.
bool is_heard_without_answering(std::uint8_t replica, const ClusterStatus& status) {
  constexpr auto kSequencers = static_cast<std::size_t>(nopaxos::Role::kSequencer);
  const std::optional<ReplicaReport>& answer = status.replicas[replica];
  for (std::size_t index = 0; index < status.sequencers.size(); ++index) {
    const auto& sequencer = status.sequencers[index];
    const bool is_mutual = answer && (answer->peers.heard[kSequencers] >> index & 1) != 0;
    if (sequencer && sequencer->status.reaches[replica] && !is_mutual) return true;
  }
  return std::ranges::any_of(status.replicas, [&](const auto& peer) {
    return peer && peer->hears[replica] != nopaxos::Incarnation{} &&
           (!answer || peer->hears[replica] != answer->status.incarnation);
  });
}

bool is_hidden(Member member, const ClusterStatus& status) {
  if (member.role == Member::Role::kReplica)
    return is_heard_without_answering(member.index, status);
  return !status.process(member) && std::ranges::any_of(status.replicas, [&](const auto& replica) {
    return replica && (replica->hears_sequencers >> member.index & 1) != 0;
  });
}

// The lost writes may have made it a replica. An idle spare answers nobody.
bool an_unlisted_spare_has_joined(const config::Config& config) {
  std::vector<Bytes> places;
  for (const config::Spare& spare : config.spares) {
    const net::HostPort& address = spare.machine.address;
    if (spare.vacant() ||
        std::ranges::count(config.replicas, address, &config::Replica::address) > 0) {
      continue;
    }
    places.push_back(address.text());
  }
  return !places.empty() && look_for_servers(places).one_runs;
}

}  // namespace

std::vector<Member> roll_of(const config::Config& config) {
  std::vector<Member> roll = members_of(config);
  std::erase_if(roll, [](Member member) {
    return member.role == Member::Role::kProxy || member.role == Member::Role::kController;
  });
  return roll;
}

void Destroyed::add(const std::string& label, const config::Config& config) {
  const std::vector<Member> roll = roll_of(config);
  if (const auto found = std::ranges::find(roll, label, &Member::label); found != roll.end()) {
    members.insert(*found);
    return;
  }
  for (std::size_t index = 0; index < config.spares.size(); ++index) {
    if (config.spares[index].vacant() || label != spare_label(index)) continue;
    spares.insert(index);
    return;
  }
  throw Error(
      "--destroyed takes this configuration's replicas, sequencers and spares, such as replica-0, "
      "and not {}",
      label);
}

std::vector<Member> with_other_members(const ClusterStatus& status, const LossRoll& roll) {
  std::vector<Member> others = roll_of(roll.everyone());
  std::erase_if(others, [&](Member member) {
    const PeersReport* peers = status.peers(member);
    return !peers || roll.agrees_with(*peers);
  });
  return others;
}

std::optional<std::string> objection_from_roll_call(const ClusterStatus& status,
                                                    const LossRoll& roll,
                                                    const Destroyed& destroyed) {
  const config::Config& config = roll.everyone();
  if (const std::vector<Member> others = with_other_members(status, roll); !others.empty()) {
    return fmt::format(
        "the replicas' addresses on {} differ from this configuration's. Use the present "
        "configuration. If this is it, copy it to those servers, and add --reload",
        labels_of(others));
  }
  for (const Member member : destroyed.members) {
    if (!status.process(member)) continue;
    return fmt::format("{} is named as destroyed, but it answers", member.name());
  }
  std::vector<Member> hidden = roll_of(config);
  std::erase_if(hidden, [&](Member member) { return !is_hidden(member, status); });
  if (!hidden.empty()) {
    return fmt::format(
        "other servers have just heard {} from processes that did not answer here. Check the "
        "firewall, and where the host names lead from this machine. If you have just stopped or "
        "restarted them, try again",
        labels_of(hidden));
  }
  if (an_unlisted_spare_has_joined(config)) {
    return "a spare runs as a replica, and the disks that answer do not know of it. Stop that "
           "spare, or run this with a configuration that lists it as a replica";
  }
  std::vector<std::string> silent;
  bool all_named = true;
  for (const Member member : roll_of(config)) {
    if (status.process(member)) continue;
    silent.push_back(member.label());
    all_named = all_named && destroyed.members.contains(member);
  }
  // A closed port is enough for `restore`, which gives up every disk. Here the disk behind that
  // port may be the only current one.
  const std::vector<std::uint8_t> spares = unheard_spares(status, config);
  for (const std::uint8_t index : spares) {
    silent.push_back(spare_label(index));
    all_named = all_named && destroyed.spares.contains(index);
  }
  if (all_named) return std::nullopt;
  return fmt::format(
      "there was no answer from {0}. Start them, with empty directories if need be, and check that "
      "this configuration is the present one. {1}IF THEY ARE ONLY CUT OFF, OR HAVE MOVED, A LEASE "
      "MAY GET TWO HOLDERS. If they are destroyed, or will stay stopped until the others serve, "
      "add: --destroyed {0}",
      fmt::join(silent, ","),
      spares.empty() ? ""
                     : "A spare may have become a replica, and have the latest data, so naming it "
                       "gives up its disk. If a spare runs and is still listed, see its log. ");
}

}  // namespace tidelock::server
