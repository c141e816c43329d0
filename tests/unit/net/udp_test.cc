#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <thread>

#include "base/error.h"
#include "net/clock.h"
#include "net/inbox.h"
#include "net/outbox.h"
#include "net/poller.h"
#include "support/loopback.h"

namespace tidelock::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

const Address kAnyPort = support::own_loopback();

std::vector<Bytes> receive(const UdpSocket& socket, std::size_t count, Inbox inbox = Inbox()) {
  Poller poller;
  poller.watch(socket.fd());
  std::vector<Bytes> all;
  while (all.size() < count && !poller.wait_for(10s).empty()) {
    for (const Datagram& datagram : inbox.receive(socket)) all.emplace_back(datagram.bytes);
  }
  return all;
}

TEST(Address, ReadsNumbersAndNames) {
  EXPECT_EQ(Address::resolve("10.1.2.3:80").text(), "10.1.2.3:80");
  EXPECT_EQ(Address::resolve("[::1]:80").text(), "[::1]:80");
  EXPECT_EQ(Address::resolve("localhost:80"), Address::resolve("127.0.0.1:80"));
  EXPECT_NE(Address::resolve("127.0.0.1:80"), Address::resolve("127.0.0.1:81"));
  EXPECT_EQ(Address::from_bytes(Address::resolve("[::1]:80").bytes()).text(), "[::1]:80");
}

TEST(Address, SaysWhatAnAddressLooksLike) {
  for (const char* text : {"", "host", ":80", "10.0.0.1:", "10.0.0.1:65536", "10.0.0.1:-1"}) {
    EXPECT_THAT([&] { Address::resolve(text); }, ThrowsMessage<Error>(HasSubstr("HOST:PORT")));
  }
}

TEST(UdpSocket, CountsWhatItsBacklogHadNoRoomFor) {
  UdpSocket sender(kAnyPort), receiver(kAnyPort);
  receiver.limit_backlog(8192);
  EXPECT_EQ(receiver.backlog().value().dropped, 0);
  for (const Instant end = now() + 10s; receiver.backlog().value().dropped == 0 && now() < end;) {
    sender.send(receiver.address(), "flood");
  }
  EXPECT_GT(receiver.backlog().value().dropped, 0);
  EXPECT_GT(receiver.backlog().value().bytes, 0);
}

TEST(Outbox, DatagramsArriveWholeAndInOrderWhateverGsoBatchesTheyForm) {
  UdpSocket sender(kAnyPort), receiver(kAnyPort);
  receiver.enlarge_buffers();
  std::vector<Bytes> sent;
  for (const std::size_t size : {100, 100, 40, 40, 100, 1452, 1, 1}) sent.emplace_back(size, 'a');
  for (int i = 0; i < 40; ++i) sent.emplace_back(wire::kMaxDatagram, static_cast<char>(i));

  Outbox outbox(sender);
  const auto send_all = [&] {
    for (const Bytes& datagram : sent) outbox.add(receiver.address(), datagram);
    outbox.flush();
  };

  send_all();
  EXPECT_EQ(receive(receiver, sent.size()), sent);
  receiver.accept_gro_batches();
  send_all();
  EXPECT_EQ(receive(receiver, sent.size(), Inbox::for_gro_batches()), sent);
}

// Batches of every size, so that some leave from the sending thread and some from this one.
TEST(Outbox, EachAddressGetsItsDatagramsInOrderWhicheverThreadSendsThem) {
  const UdpSocket sender(kAnyPort);
  std::array receivers{UdpSocket(kAnyPort), UdpSocket(kAnyPort), UdpSocket(kAnyPort)};
  std::vector<Address> everyone;
  for (UdpSocket& receiver : receivers) {
    receiver.enlarge_buffers();
    everyone.push_back(receiver.address());
  }
  std::mt19937 random(1);
  for (int round = 0; round < 30; ++round) {
    std::array<std::vector<Bytes>, 3> sent;
    {
      Outbox outbox(sender);
      outbox.start_sending_thread();
      for (int number = 0; number < 120; ++number) {
        const Bytes datagram(random() % 8 == 0 ? 1 + random() % 200 : 100,
                             static_cast<char>(number));
        const std::size_t to = random() % 6;  // Half are for everyone.
        to < 3 ? outbox.add(everyone[to], datagram) : outbox.add(everyone, datagram);
        for (std::size_t each = 0; each < 3; ++each) {
          if (to >= 3 || to == each) sent[each].push_back(datagram);
        }
        if (number > round * 4 && random() % 2 == 0) outbox.flush();
      }
      outbox.flush();
    }
    for (std::size_t each = 0; each < 3; ++each) {
      ASSERT_EQ(receive(receivers[each], sent[each].size()), sent[each]) << round;
    }
  }
}

TEST(Outbox, ADeadPeerIsReportedAndCostsTheOthersNothing) {
  UdpSocket sender(kAnyPort), receiver(kAnyPort);
  sender.report_unreachable();
  const Address dead = UdpSocket(kAnyPort).address();

  Outbox outbox(sender);
  for (const char* word : {"one", "two"}) {
    outbox.add(receiver.address(), word);
    outbox.add(dead, word);
    outbox.flush();
  }

  EXPECT_THAT(receive(receiver, 2), ElementsAre("one", "two"));
  Poller poller;
  poller.watch(sender.fd());
  EXPECT_TRUE(poller.wait_for(10s)[0].error);
  EXPECT_EQ(sender.take_unreachable(), dead);
}

TEST(Inbox, AnOversizedDatagramStillLooksOversized) {
  const UdpSocket sender(kAnyPort), receiver(kAnyPort);
  sender.send(receiver.address(), Bytes(9000, 'x'));
  EXPECT_GT(receive(receiver, 1).at(0).size(), wire::kMaxDatagram);
}

TEST(UdpSocket, SteersByAWordOfTheDatagram) {
  const auto sockets = UdpSocket::steered(kAnyPort, 3, 1);
  const UdpSocket sender(kAnyPort);
  for (char word = 0; word < 6; ++word)
    sender.send(sockets[0].address(), Bytes{'x', 0, 0, 0, word});

  for (char index = 0; index < 3; ++index) {
    const auto got = receive(sockets[index], 2);
    EXPECT_EQ(got.at(0).back(), index);
    EXPECT_EQ(got.at(1).back(), index + 3);
  }
}

TEST(UdpSocket, SteeredSocketsDoNotJoinAnothers) {
  const auto first = UdpSocket::steered(kAnyPort, 2, 0);
  EXPECT_THAT([&] { UdpSocket::steered(first[0].address(), 2, 0); },
              ThrowsMessage<Error>(HasSubstr("already in use")));
}

TEST(Poller, WaitsUntilItsDeadlineOrAWakeUp) {
  Poller poller;
  const Waker waker;
  poller.watch(waker.fd(), 7);
  const Instant deadline = now() + 300us;
  EXPECT_TRUE(poller.wait_until(deadline).empty());
  EXPECT_GE(now(), deadline);

  const std::jthread other([&] { waker.wake(); });
  EXPECT_EQ(poller.wait_until(kNever)[0].token, 7);
  waker.clear();
  EXPECT_TRUE(poller.wait_for(0s).empty());
}

TEST(Poller, DozesThroughDatagramsOnlyWhileRequestsAreFrequent) {
  const UdpSocket socket(kAnyPort);
  const Waker waker;
  Poller poller;
  poller.watch(socket.fd());
  poller.watch(waker.fd());
  socket.send(socket.address(), "call");
  poller.doze_until(now() + 1h, waker.fd());  // It returns at once.

  for (Instant time; time < Instant(10ms); time += 100us) poller.expect(time);
  poller.doze_until(Instant::min(), waker.fd());
  const Instant deadline = now() + 2ms;
  poller.doze_until(deadline, waker.fd());
  EXPECT_GE(now(), deadline - 500us) << "the kernel's clock may be slewed";
  waker.wake();
  poller.doze_until(now() + 1h, waker.fd());
}

TEST(UdpBuffers, AreReportedSmallIfTheSystemAllowsOnlyPartOfThem) {
  int limit = 0;
  if (!(std::ifstream("/proc/sys/net/core/rmem_max") >> limit) || limit > 1 << 29) GTEST_SKIP();
  const uid_t user = ::geteuid();
  if (user == 0 && ::seteuid(4242) != 0) GTEST_SKIP() << "root may exceed the limit";
  UdpSocket socket(Address::resolve("127.0.0.1:0"));
  EXPECT_TRUE(socket.enlarge_buffers(limit));
  EXPECT_FALSE(socket.enlarge_buffers(limit + limit / 2));
  ASSERT_EQ(::seteuid(user), 0);
}

TEST(StandIn, SendsFromTheSamePortAndTakesNothingThatArrives) {
  const UdpSocket socket(kAnyPort);
  for (int turn = 0; turn < 2; ++turn) {
    const UdpSocket stand_in = socket.stand_in().value();
    EXPECT_EQ(stand_in.address(), socket.address());
    EXPECT_FALSE(UdpSocket::is_free(socket.address()));
    for (int port = 0; port < 20; ++port) UdpSocket(kAnyPort).send(socket.address(), "x");
    EXPECT_EQ(receive(socket, 20).size(), 20);
  }
}

}  // namespace
}  // namespace tidelock::net
