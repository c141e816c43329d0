#include "server/operator_port.h"

#include <fmt/format.h>

#include <algorithm>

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
    : addresses_(config, local),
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
  const std::span targets = addresses_.targets(member_at(to));
  if (targets.empty()) return;
  Bytes sealed;
  for (const ByteView datagram : seal_order(channel_, to, order, sealed)) {
    outbox_.add(targets, datagram);
  }
  outbox_.flush();
}

void OperatorPort::drain(Handler handle) {
  net::Address source;
  const auto on_peer = [&](const seal::FromPeer& peer) {
    std::optional report = decode_report(peer.message);
    if (!report && peer.from) report = decode_report_of_0_2(peer.message, peer.from->role);
    if (!report || !peer.from || !exists(member_at(*peer.from), addresses_.config()) ||
        !suits_role(report->body, peer.from->role)) {
      return drops_.count(seal::Drop::kMalformed);
    }
    addresses_.note_heard(member_at(*peer.from), source, net::now());
    challenges_[*peer.from] = report->challenge;
    handle(peer.from->index, *report);
  };
  const auto on_complaint = [&](const seal::Complaint& complaint) {
    if (!complaint_ || !complaint.is_behind) complaint_ = complaint;
  };
  outbox_.flush();
  Bytes plain;
  intake_.drain(socket_, kMaxDrained, [&](const net::Datagram& datagram, Instant now) {
    source = datagram.peer.unmapped();
    std::visit(
        Overloaded{on_peer, [](seal::Incomplete) {},
                   [&](const seal::Dropped& dropped) { drops_.count(dropped.why); }, on_complaint},
        channel_.open(datagram.bytes, now, plain));
  });
}

void OperatorPort::forget_closed_ports() {
  while (socket_.take_unreachable()) continue;
  closed_.clear();
}

std::optional<Member> OperatorPort::take_stopped() {
  while (const std::optional closed = socket_.take_unreachable()) {
    if (std::ranges::count(closed_, *closed) == 0) closed_.push_back(*closed);
    const auto is_dead = [&](const net::Address& address) {
      return std::ranges::count(closed_, address) > 0 || net::why_unroutable(address);
    };
    for (const Member member : members_of(addresses_.config())) {
      const std::span all = addresses_.all(member);
      if (std::ranges::count(all, *closed) > 0 && std::ranges::all_of(all, is_dead)) return member;
    }
  }
  return std::nullopt;
}

std::string OperatorPort::explain_silence(Member member) const {
  const bool is_name = !address_of(member, addresses_.config()).literal();
  std::vector<std::string> reasons;
  for (const net::Address& address : addresses_.all(member)) {
    if (const std::optional why = net::why_unroutable(address)) {
      reasons.push_back(*why);
    } else if (is_name) {
      const bool is_closed = std::ranges::count(closed_, address) > 0;
      reasons.push_back((is_closed ? "nothing listens at " : "no answer from ") + address.text());
    }
  }
  return fmt::format("{}", fmt::join(reasons, "; "));
}

std::optional<seal::Complaint> OperatorPort::take_complaint() {
  return std::exchange(complaint_, std::nullopt);
}

}  // namespace tidelock::server
