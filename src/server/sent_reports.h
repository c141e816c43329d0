#pragma once

#include <cstddef>
#include <deque>
#include <vector>

#include "net/inbox.h"
#include "net/outbox.h"
#include "seal/pieces.h"

namespace tidelock::server {

// Sends reports, and never more bytes than their orders and the copies of those have brought. So a
// stranger who replays an order amplifies nothing. Only an order's sender can open its report.
class SentReports {
 public:
  // `order` is the datagram that completed the order, which had `paid` bytes in all. If those do
  // not cover the report, its first piece goes alone, and the operator then sends longer orders.
  void send(const net::Datagram& order, std::size_t paid, const seal::Datagrams& report,
            net::Outbox& outbox);
  // For a copy of a datagram, which may be the original if another copy has outrun it.
  void send_again(const net::Datagram& copy, net::Outbox& outbox);

 private:
  static constexpr std::size_t kMaxKept = 256;  // More orders than a backup has in flight.

  struct Sent {
    Bytes header;  // Of the order.
    net::Address to;
    std::vector<Bytes> datagrams;
    std::size_t credit = 0;  // In bytes.

    void spend(const net::Address& address, net::Outbox& outbox);
  };

  std::deque<Sent> sent_;
};

}  // namespace tidelock::server
