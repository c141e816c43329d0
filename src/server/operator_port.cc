#include "server/operator_port.h"

#include "base/error.h"
#include "base/overloaded.h"
#include "net/clock.h"
#include "server/operator_codec.h"

namespace tidelock::server {
namespace {

net::Address local_address(const std::optional<net::Address>& chosen, AddressBook& servers,
                           Duration for_names) {
  servers.await_first_lookups(for_names);
  return chosen ? *chosen : servers.wildcard();
}

bool suits_role(const Report& report, nopaxos::Role role) {
  // Commands act on the list of members, so a proxy's key must not be enough to invent one.
  if (std::holds_alternative<MembersReport>(report)) return role != nopaxos::Role::kProxy;
  return std::holds_alternative<SequencerReport>(report) == (role == nopaxos::Role::kSequencer) &&
         std::holds_alternative<ProxyReport>(report) == (role == nopaxos::Role::kProxy);
}

}  // namespace

OperatorPort::OperatorPort(const config::Config& config, const seal::KeyringWatch& keys,
                           const std::optional<net::Address>& local, Intake intake,
                           Duration for_names)
    : addresses_(config),
      socket_(local_address(local, addresses_, for_names)),
      intake_(std::move(intake)),
      keys_(keys),
      channel_(keys_.key(), std::nullopt) {
  socket_.enlarge_buffers();
}

bool OperatorPort::renew_socket_if_unfit() {
  addresses_.poll();
  const net::Address wildcard = addresses_.wildcard();
  if (wildcard.is_ipv6() == socket_.address().is_ipv6()) return false;
  try {
    net::UdpSocket fresh(wildcard);
    fresh.enlarge_buffers();
    socket_ = std::move(fresh);
    return true;
  } catch (const Error&) {
    return false;  // Out of descriptors, or no IPv6 here. The servers then seem silent.
  }
}

void OperatorPort::send(nopaxos::Node to, Numbered<Order> order) {
  order.challenge = challenges_[to];
  if (keys_.poll()) channel_.rekey(keys_.key());
  addresses_.poll();
  const net::Address* address = addresses_.find(member_at(to));
  if (address == nullptr) return;
  Bytes sealed;
  for (const ByteView datagram : seal_order(channel_, to, order, sealed)) {
    outbox_.add(*address, datagram);
  }
  outbox_.flush();
}

void OperatorPort::drain(Handler handle) {
  const auto on_peer = [&](const seal::FromPeer& peer) {
    std::optional report = decode_report(peer.message);
    if (!report && peer.from) report = decode_report_of_0_2(peer.message, peer.from->role);
    if (!report || !peer.from || !exists(member_at(*peer.from), addresses_.config()) ||
        !suits_role(report->body, peer.from->role)) {
      return drops_.count(seal::Drop::kMalformed);
    }
    challenges_[*peer.from] = report->challenge;
    handle(peer.from->index, *report);
  };
  const auto on_complaint = [&](const seal::Complaint& complaint) {
    if (!complaint_ || !complaint.is_behind) complaint_ = complaint;
  };
  outbox_.flush();
  Bytes plain;
  intake_.drain(socket_, kMaxDrained, [&](const net::Datagram& datagram, Instant now) {
    std::visit(
        Overloaded{on_peer, [](seal::Incomplete) {},
                   [&](const seal::Dropped& dropped) { drops_.count(dropped.why); }, on_complaint},
        channel_.open(datagram.bytes, now, plain));
  });
}

std::optional<seal::Complaint> OperatorPort::take_complaint() {
  return std::exchange(complaint_, std::nullopt);
}

}  // namespace tidelock::server
