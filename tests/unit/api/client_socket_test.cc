#include "api/client_socket.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <set>

#include "net/clock.h"
#include "net/inbox.h"

namespace tidelock::api {
namespace {

struct SourcePorts : ::testing::Test {
  static config::Config config_with(const net::Address& frontend) {
    config::Config config;
    config.sequencers = servers_at(frontend.text());
    return config;
  }
  static void await_datagram(const net::UdpSocket& at) {
    pollfd readable{at.fd(), POLLIN};
    ASSERT_EQ(::poll(&readable, 1, 60'000), 1);
  }

  // Sends as a client does, and gives the source of each datagram: first that of the probe, if any.
  std::vector<net::Address> send() {
    socket.seek_working_port(
        frontend.address(), [] { return Bytes("probe"); }, now);
    socket.send(frontend.address(), "call");
    std::vector<net::Address> sources;
    for (bool has_call = false; !has_call;) {
      await_datagram(frontend);
      for (const net::Datagram& datagram : inbox.receive(frontend)) {
        sources.push_back(datagram.peer);
        has_call |= datagram.bytes == "call";
      }
    }
    return sources;
  }
  std::vector<net::Address> send_after_silence() {
    now += 200ms;
    return send();
  }

  net::UdpSocket frontend{net::Address::resolve("127.0.0.1:1").with_port(0)};
  net::Inbox inbox;
  net::Poller poller;
  net::Waker waker;
  ClientSocket socket{config_with(frontend.address()), {}, poller, waker};
  Instant now = net::now();
  const net::Address own = send().at(0);
};

TEST_F(SourcePorts, AReplyLeavesFromThePortThatWasAskedThoughTheProbeIsAnsweredToo) {
  for (const net::Address& source : send_after_silence()) frontend.send(source, "challenge");
  await_datagram(socket.socket());
  EXPECT_EQ(send().back(), own);  // The challenge is still unread.

  ASSERT_EQ(net::Inbox().receive(socket.socket()).size(), 1);
  const auto reply = [&] {
    EXPECT_EQ(send().back(), own);
    return false;
  };
  socket.on_datagram(reply, now);
}

TEST_F(SourcePorts, ASilenceUsesFewAndAnyOfThemMayStillReplaceTheOwn) {
  std::set<std::string> used;
  for (int probe = 0; probe < 100; ++probe) used.insert(send_after_silence().at(0).text());
  EXPECT_EQ(used.size(), SparePorts::kMost);

  now += SparePorts::kRenewalInterval;
  EXPECT_FALSE(used.contains(send().at(0).text()));

  const net::Address spare = send_after_silence().at(0);
  EXPECT_TRUE(used.contains(spare.text()));
  frontend.send(spare, "challenge");
  for (const Instant limit = net::now() + 60s; send().back() != spare;)
    ASSERT_LT(net::now(), limit);
}

}  // namespace
}  // namespace tidelock::api
