#include "server/setup.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <map>

#include "config/members.h"
#include "net/poller.h"

namespace tidelock::server {

Launch Invocation::launch() const {
  Launch launch{.arguments = {member.role_name(), std::to_string(member.index), "--config",
                              config_file.string()}};
  if (!fault_board.empty()) launch.arguments.push_back("--faults=" + fault_board);
  return launch;
}

Setup::Setup(const Invocation& given)
    : invocation(given),
      config(config::with_members(config::load(given.config_file), given.members)),
      address(address_of(given.member, config).resolve()),
      charter(charter_of(config)),
      keys(config.cluster_key, given.member.role == Member::Role::kProxy
                                   ? seal::KeyRole::kProxy
                                   : seal::KeyRole::kCluster) {
  require_predecessor_of(keys.key(), config);
  if (!given.fault_board.empty()) net::count_spinning_on(board.emplace(given.fault_board));
  ::prctl(PR_SET_NAME, "tidelock");  // Not "exe", if it was started through /proc.
  std::signal(SIGPIPE, SIG_IGN);     // A server outlives the reader of its log.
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
  return {faults(), station_of(self()), 0, locate, net::Inbox::for_trains()};
}

ProcessReport Setup::report(const Drops& drops, const seal::RoleKeys& keyring) const {
  return {static_cast<std::uint32_t>(::getpid()), charter, keyring.fingerprint, drops,
          this_build()};
}

}  // namespace tidelock::server
