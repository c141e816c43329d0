#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "net/outbox.h"
#include "seal/key_follower.h"
#include "seal/peer_channel.h"
#include "server/address_book.h"
#include "server/intake.h"
#include "server/member.h"
#include "server/reports.h"

namespace tidelock::server {

// Where a controller or an operator's command gives orders and hears reports.
class OperatorPort {
 public:
  using Handler = absl::FunctionRef<void(std::uint8_t index, const Numbered<Report>& report)>;

  // Without `local` it takes any port. It waits up to `for_names` for the servers' names to
  // resolve.
  OperatorPort(const config::Config& config, const seal::KeyringWatch& keys,
               const std::optional<net::Address>& local = {}, Intake intake = {},
               Duration for_names = AddressBook::kFirstLookupsTimeout);

  // For one without `local`. Takes a new socket, and returns true, if the old one could not reach
  // the servers, since their names have turned out to be of the other family.
  bool renew_socket_if_unfit();

  // Adds that server's latest challenge. Without a fresh one the order only fetches a report, so
  // repeat it until the reports show its effect.
  void send(nopaxos::Node to, Numbered<Order> order);
  // The index is that of a configured server, of the role that the report implies.
  void drain(Handler handle);
  [[nodiscard]] Instant deadline() const {
    return std::min(intake_.deadline(), outbox_.deadline());
  }

  // These three need a socket that reports what is unreachable.
  void forget_closed_ports();
  // The next server that has proved, since then, to listen at none of its addresses.
  [[nodiscard]] std::optional<Member> take_stopped();
  // For each address of a server that has not answered. Empty if the configuration says it all.
  [[nodiscard]] std::string explain_silence(Member member) const;

  [[nodiscard]] net::UdpSocket& socket() { return socket_; }
  [[nodiscard]] AddressBook& addresses() { return addresses_; }
  [[nodiscard]] const AddressBook& addresses() const { return addresses_; }
  [[nodiscard]] const Drops& drops() const { return drops_; }
  [[nodiscard]] const seal::RoleKeys& keyring() const { return keys_.key(); }
  [[nodiscard]] seal::Epoch oldest_key() const { return channel_.oldest_key(); }
  [[nodiscard]] std::optional<seal::Complaint> take_complaint();

 private:
  static constexpr std::size_t kMaxDrained = 1024;

  AddressBook addresses_;
  net::UdpSocket socket_;
  Intake intake_;
  net::Outbox outbox_{socket_, intake_.faults()};
  seal::KeyringFollower keys_;
  seal::PeerChannel channel_;
  std::map<nopaxos::Node, Challenge> challenges_;
  std::vector<net::Address> closed_;
  Drops drops_;
  std::optional<seal::Complaint> complaint_;
};

}  // namespace tidelock::server
