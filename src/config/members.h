// Between the servers that a configuration file lists and those that the log does.
#pragma once

#include <vector>

#include "config/config.h"
#include "protocol/member_list.h"

namespace tidelock::config {

// A file does not say who is a learner, so all of its replicas count as voters.
[[nodiscard]] nopaxos::MemberList list_members(const Config& config);

// The list that a change must edit: `logged`, with what the log does not have yet from `config`.
// That is the proxies and zones that it lacks, the founders' addresses, and every entry if `config`
// is the only source.
[[nodiscard]] nopaxos::MemberList seed_members(nopaxos::MemberList logged, const Config& config);

// `config` with the servers of `list`, unless `config` is as new. The file still gives the address
// of every member whose id it has, so that one can be moved while nothing can be logged.
[[nodiscard]] Config with_members(Config config, const nopaxos::MemberList& list);

// A replica that runs at another address than the one in our file.
struct Move {
  std::uint8_t index = 0;
  nopaxos::MemberId id;
  net::HostPort address;
};

// A later move of a replica overrides an earlier one. Replicas that `config` lacks are skipped.
[[nodiscard]] Config with_moves(Config config, const std::vector<Move>& moves);

// A controller goes with its last sequencer. Call count_members() afterwards.
void remove_sequencer(Config& config, std::uint8_t index);

// Gives new replicas a data directory, drops the vacant places at the ends of the lists, and sets
// the counts in `config.protocol`.
void count_members(Config& config);

// One address for each of the servers' hosts. See net::HostPort::set_peers().
[[nodiscard]] net::HostPort::Peers peers_in(const Config& config);
// Gives those peers to every address in `config`, as count_members() does too.
void introduce_peers(Config& config);

[[nodiscard]] std::uint64_t proxy_bits(const Config& config);  // One for each proxy's index.

}  // namespace tidelock::config
