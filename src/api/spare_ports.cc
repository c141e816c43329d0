#include "api/spare_ports.h"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace tidelock::api {
namespace {

bool has_datagram(const net::UdpSocket& socket) {
  return ::recv(socket.fd(), nullptr, 0, MSG_DONTWAIT | MSG_PEEK) >= 0;
}

void drop_datagrams(const net::UdpSocket& socket) {
  while (::recv(socket.fd(), nullptr, 0, MSG_DONTWAIT) >= 0) continue;
}

}  // namespace

void SparePorts::probe(const std::vector<net::Address>& targets, ByteView datagram, Instant now) {
  auto spare = std::ranges::find(spares_, targets, &Spare::targets);
  if (spare == spares_.end()) {
    spare = std::ranges::find_if(spares_, [&](const Spare& each) {
      return each.socket.address().is_ipv6() == targets.front().is_ipv6();
    });
  }
  if (spares_.size() < kMost || spare == spares_.end() || now >= renew_at_) {
    spares_.push_back({net::UdpSocket(targets.front().any())});
    if (spares_.size() > kMost) spares_.erase(spares_.begin());
    renew_at_ = now + kRenewalInterval;
  } else {
    drop_datagrams(spare->socket);
    std::rotate(spare, spare + 1, spares_.end());
  }
  spares_.back().targets = targets;
  spares_.back().awaits_answer = true;
  for (const net::Address& target : targets) spares_.back().socket.send(target, datagram);
}

bool SparePorts::exchange_if_answered(net::UdpSocket& own) {
  const auto answered = std::ranges::find_if(
      spares_, [](const Spare& each) { return each.awaits_answer && has_datagram(each.socket); });
  if (answered == spares_.end() || has_datagram(own)) return false;
  drop_datagrams(answered->socket);
  std::swap(own, answered->socket);
  if (own.address().is_ipv6() != answered->socket.address().is_ipv6()) answered->targets.clear();
  ignore_answers();
  return true;
}

void SparePorts::ignore_answers() {
  for (Spare& spare : spares_) spare.awaits_answer = false;
}

}  // namespace tidelock::api
