#include "server/sent_reports.h"

#include <gtest/gtest.h>

namespace tidelock::server {
namespace {

struct Reports : testing::Test {
  // The sizes of what has come to `socket`. A last datagram shows that no more is on its way.
  std::vector<std::size_t> sizes_at(const net::UdpSocket& socket) {
    outbox.flush();
    server.send(socket.address(), "end");
    std::vector<std::size_t> sizes;
    for (net::Inbox inbox;;) {
      for (const net::Datagram& datagram : inbox.receive(socket)) {
        if (datagram.peer != server.address()) continue;
        if (datagram.bytes == "end") return sizes;
        sizes.push_back(datagram.bytes.size());
      }
    }
  }

  const net::Address any = net::Address::resolve("127.0.0.1:0");
  const net::UdpSocket server{any}, tool{any}, other{any};
  net::Outbox outbox{server};
  SentReports reports;
  const Bytes order = Bytes(wire::kFullDatagram, 'o');
  const Bytes first = Bytes(wire::kFullDatagram, '1'), second = Bytes(270, '2');
};

TEST_F(Reports, AnOrderOfOneDatagramGetsOnlyTheFirstPiece) {
  reports.send({tool.address(), order}, order.size(), {first, second}, outbox);
  EXPECT_EQ(sizes_at(tool), std::vector{first.size()});
}

TEST_F(Reports, AnOrderThatACopyHasOutrunGetsItsWholeReportAndCopiesAmplifyNothing) {
  reports.send({other.address(), order}, 2 * order.size(), {first, second}, outbox);
  reports.send_again({tool.address(), order}, outbox);
  EXPECT_EQ(sizes_at(tool), (std::vector{first.size(), second.size()}));

  std::size_t paid = 3 * order.size();
  std::size_t sent = 2 * (first.size() + second.size());
  for (int copy = 0; copy < 20; ++copy) {
    reports.send_again({tool.address(), order}, outbox);
    for (const std::size_t size : sizes_at(tool)) sent += size;
    EXPECT_LE(sent, paid += order.size());
  }
}

}  // namespace
}  // namespace tidelock::server
