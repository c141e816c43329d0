#include "server/setup.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <map>

#include "base/error.h"
#include "config/members.h"
#include "net/poller.h"

namespace tidelock::server {

Launch Invocation::launch() const {
  Launch launch{.arguments = {member.role_name(), std::to_string(member.index), "--config",
                              config_file.string()}};
  if (!fault_board.empty()) launch.arguments.push_back("--faults=" + fault_board);
  if (!binding.peers.empty()) launch.arguments.push_back("--listen=" + binding.peers);
  if (!binding.clients.empty()) launch.arguments.push_back("--listen-clients=" + binding.clients);
  return launch;
}

Setup::Setup(const Invocation& given)
    : invocation(given),
      file(config::with_moves(config::load(given.config_file), given.moves)),
      config(config::with_members(file, given.members)),
      advertised(given.binding.advertised_to_peers(address_of(given.member, config))),
      address(given.binding.for_peers(advertised)),
      config_fingerprint(config_fingerprint_of(config)),
      keys(config.cluster_key, given.member.role == Member::Role::kProxy
                                   ? seal::KeyRole::kProxy
                                   : seal::KeyRole::kCluster) {
  if (self().role == Member::Role::kSequencer || self().role == Member::Role::kProxy) {
    advertised_to_clients = given.binding.advertised_to_clients(
        (self().role == Member::Role::kProxy ? config.proxies : config.sequencers)[self().index]
            .client_address);
    client_address = given.binding.for_clients(advertised_to_clients);
  }
  require_predecessor_of(keys.key(), config);
  if (!given.fault_board.empty()) net::count_spinning_on(board.emplace(given.fault_board));
  ::prctl(PR_SET_NAME, "tidelock");  // Not "exe", if it was started through /proc.
  std::signal(SIGPIPE, SIG_IGN);     // A server outlives the reader of its log.
}

void Setup::require_unmoved(std::span<const net::Address> present) const {
  if (invocation.binding.peers.empty() || present.empty()) return;
  if (std::ranges::count(present, advertised) > 0) return;
  throw Error("this server's address has changed from {} to {}; start it again", advertised.text(),
              present.front().text());
}

Intake Setup::peer_intake() const {
  std::multimap<std::uint16_t, Member> by_port;  // It is asked for every datagram.
  for (const Member member : members_of(config)) {
    if (const auto& its = address_of(member, config).literal())
      by_port.emplace(its->port(), member);
  }
  const auto locate = [this, by_port](const net::Address& sender) -> std::optional<net::Station> {
    for (auto [at, end] = by_port.equal_range(sender.port()); at != end; ++at) {
      if (address_of(at->second, config).literal() == sender) return station_of(at->second);
    }
    return std::nullopt;
  };
  return {faults(), station_of(self()), 0, locate, net::Inbox::for_gro_batches()};
}

ProcessReport Setup::report(const Drops& drops, const seal::RoleKeys& keyring) const {
  return {static_cast<std::uint32_t>(::getpid()), config_fingerprint, keyring.fingerprint, drops,
          this_build()};
}

}  // namespace tidelock::server
