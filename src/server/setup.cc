#include "server/setup.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

namespace tidelock::server {

Launch Invocation::launch() const {
  Launch launch{.arguments = {member.role_name(), std::to_string(member.index), "--config",
                              config_file.string()}};
  if (!fault_board.empty()) launch.arguments.push_back("--faults=" + fault_board);
  return launch;
}

Setup::Setup(const Invocation& given)
    : invocation(given),
      config(config::load(given.config_file)),
      address(address_of(given.member, config).resolve()),
      charter(charter_of(config)),
      keys(config.cluster_key) {
  require_predecessor_of(keys.key(), config);
  if (!given.fault_board.empty()) board.emplace(given.fault_board);
  ::prctl(PR_SET_NAME, "tidelock");  // Not "exe", if it was started through /proc.
  std::signal(SIGPIPE, SIG_IGN);     // A server outlives the reader of its log.
}

Intake Setup::peer_intake() const {
  return {faults(), station_of(self()), 0,
          [this](const net::Address& sender) {
            const auto member = member_with(sender, config);
            return member ? std::optional(station_of(*member)) : std::nullopt;
          },
          net::Inbox::for_trains()};
}

ProcessReport Setup::report(const Drops& drops, const seal::Keyring& keyring) const {
  return {static_cast<std::uint32_t>(::getpid()), charter, keyring.fingerprint(), drops};
}

}  // namespace tidelock::server
