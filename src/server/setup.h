#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "config/members.h"
#include "net/faults.h"
#include "nopaxos/state_machine.h"
#include "seal/key_watch.h"
#include "server/binding.h"
#include "server/intake.h"
#include "server/member.h"
#include "server/process/log.h"
#include "server/process/process.h"
#include "server/reports.h"
#include "server/vitals.h"

namespace tidelock::server {

// What a server's command line says.
struct Invocation {
  Member member;
  config::Path config_file;
  std::string fault_board;        // Empty, except under the bench and the tests.
  nopaxos::MemberList members{};  // For a spare, which its file may not list as a replica.
  Binding binding{};
  Vitals* vitals = nullptr;           // If a supervisor probes this process.
  std::vector<config::Move> moves{};  // For a spare, whose file may have missed them.
  MoveFinder find_moves{};            // With none, the server goes by its file.

  [[nodiscard]] Launch launch() const;
};

// What every server reads before it starts. It also names the process. Throws Error.
struct Setup {
  explicit Setup(const Invocation& given);

  [[nodiscard]] Member self() const { return invocation.member; }
  [[nodiscard]] const net::FaultBoard* faults() const { return board ? &*board : nullptr; }
  // Throws Error if a server that listens elsewhere finds that its `present` addresses lack the one
  // that it advertises. Its disk's home, and the route that clients get, would be wrong.
  void require_unmoved(std::span<const net::Address> present) const;
  // Where its datagrams to other servers most likely seem to come from.
  [[nodiscard]] const net::Address& source() const {
    return address.with_port(0) == address.any() ? advertised : address;
  }
  [[nodiscard]] Intake peer_intake() const;  // For `address`.
  [[nodiscard]] ProcessReport report(const Drops& drops, const seal::RoleKeys& keyring) const;

  Invocation invocation;
  config::Config file;
  config::Config config;               // `file`, with the invocation's members.
  net::Address advertised;             // Where the other servers send to.
  net::Address address;                // Where it listens for them.
  net::Address advertised_to_clients;  // These two only for a sequencer or a proxy.
  net::Address client_address;
  ConfigFingerprint config_fingerprint;
  seal::KeyringWatch keys;  // Each port follows the file with a copy of its own.
  std::optional<net::FaultBoard> board;
};

// For tests: returns the state machine that a replica runs in place of the one that it is given.
using Decorator = std::function<nopaxos::StateMachine&(nopaxos::StateMachine&)>;
void run_decorated_replica(const Setup& setup, const Decorator& decorate);

// These serve until the process is killed, which is always safe. They throw Error if they cannot.
// On SIGTERM all but the controller hand their work to another server, and return.
// All return once they have been removed from the cluster.
void run_replica(const Setup& setup);
void run_sequencer(const Setup& setup);
void run_proxy(const Setup& setup);
void run_controller(const Setup& setup);

}  // namespace tidelock::server
