#include "server/sent_reports.h"

#include <algorithm>

namespace tidelock::server {
namespace {

ByteView order_header(const net::Datagram& datagram) {
  return datagram.bytes.substr(0, sizeof(seal::PeerHeader));
}

}  // namespace

void SentReports::Sent::spend(const net::Address& address, net::Outbox& outbox) {
  for (const Bytes& datagram : datagrams) {
    if (datagram.size() > credit) return;
    credit -= datagram.size();
    outbox.add(address, datagram);
  }
}

void SentReports::send(const net::Datagram& order, std::size_t paid, const seal::Datagrams& report,
                       net::Outbox& outbox) {
  if (sent_.size() == kMaxKept) sent_.pop_front();
  sent_.push_back({Bytes(order_header(order)), order.peer, {report.begin(), report.end()}, paid});
  sent_.back().spend(order.peer, outbox);
}

void SentReports::send_again(const net::Datagram& copy, net::Outbox& outbox) {
  const auto found = std::ranges::find(sent_, order_header(copy), &Sent::header);
  if (found == sent_.end() || found->to == copy.peer) return;
  found->credit += copy.bytes.size();
  found->spend(copy.peer, outbox);
}

}  // namespace tidelock::server
