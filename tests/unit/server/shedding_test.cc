// What a frontend sheds, and when.
#include "server/frontend/shedding.h"

#include <gtest/gtest.h>

#include <set>

#include "frontend/triage.h"
#include "net/inbox.h"

namespace tidelock::server {
namespace {

Bytes with_counter(std::uint64_t counter, seal::Piece piece = seal::Piece::kWhole) {
  const seal::FromClientHeader header{.prefix = {.kind = marked(seal::Kind::kFromClient, piece)},
                                      .counter = counter};
  return Bytes(seal::bytes_of(header));
}

Bytes with_cookie(const seal::Cookie& cookie) {
  const seal::Hello hello{.prefix = {.kind = seal::Kind::kHello}, .cookie = cookie};
  return Bytes(seal::bytes_of(hello));
}

TEST(Shedding, TheKernelDropsJustWhatMayWait) {
  const std::set<Bytes> shed{with_counter(seal::kClientVersionTag + 2), with_cookie({}),
                             with_counter(seal::kPiecesTag + 2, seal::Piece::kFirst)};
  const std::set<Bytes> kept{with_counter(seal::kClientVersionTag + 1), with_cookie({1}),
                             with_counter(seal::kPiecesTag + 1, seal::Piece::kSecond)};
  net::UdpSocket socket(net::Address::resolve("127.0.0.1:0"));
  net::Inbox inbox;
  const auto receive = [&](std::size_t count) {
    std::set<Bytes> all;
    while (all.size() < count) {
      for (const net::Datagram& each : inbox.receive(socket)) {
        if (each.peer == socket.address()) all.emplace(each.bytes);
      }
    }
    return all;
  };
  ASSERT_TRUE(socket.set_filter(shedding_filter()));
  for (const std::set<Bytes>* datagrams : {&shed, &kept}) {
    for (const Bytes& each : *datagrams) {
      EXPECT_EQ(may_wait(each), datagrams == &shed);
      socket.send(socket.address(), each);
    }
  }
  EXPECT_EQ(receive(kept.size()), kept);
  ASSERT_TRUE(socket.set_filter({}));
  for (const Bytes& each : shed) socket.send(socket.address(), each);
  EXPECT_EQ(receive(shed.size()), shed);
}

TEST(Shedding, TheKernelScreensOutJustWhatIsFromStrangers) {
  const auto with_word = [](Bytes datagram, std::size_t offset, ByteView word) {
    return datagram.replace(offset, word.size(), word);
  };
  const Bytes urgent = with_counter(seal::kClientVersionTag + 1);
  const Bytes read_only = with_word(urgent, seal::CookieTag::kInMessages, "\xff\xff\xff\xff");
  const Bytes last = with_word(urgent, seal::CookieTag::kInMessages, "word");
  for (const auto& [in_ids, sheds] : {std::pair{true, false}, {true, true}, {false, false}}) {
    const seal::CookieTag cookie_tag{{'w', 'o', 'r', 'd'}, in_ids};
    std::set<Bytes> strangers{"TL", Bytes(100, 'x'), with_cookie({1}), with_cookie({}) + "x",
                              urgent.substr(0, urgent.size() - 1)};
    std::set<Bytes> clients{with_cookie({}), read_only,
                            with_word(with_cookie({1}), seal::CookieTag::kInHello, "word")};
    (in_ids ? strangers : clients).insert(urgent);
    net::UdpSocket socket(net::Address::resolve("127.0.0.1:0"));
    ASSERT_TRUE(socket.set_filter(filter_that(/*screens=*/true, sheds, cookie_tag)));
    for (const std::set<Bytes>* datagrams : {&strangers, &clients}) {
      for (const Bytes& each : *datagrams) {
        EXPECT_EQ(is_from_stranger(each, cookie_tag), datagrams == &strangers);
        socket.send(socket.address(), each);
      }
    }
    socket.send(socket.address(), last);
    std::set<Bytes> received;
    for (net::Inbox inbox; received.erase(last) == 0;) {
      for (const net::Datagram& each : inbox.receive(socket)) {
        if (each.peer == socket.address()) received.emplace(each.bytes);
      }
    }
    if (sheds) std::erase_if(clients, may_wait);
    EXPECT_EQ(received, clients);
  }
}

TEST(Shedding, ScreensForASecondOnceStrangersFillTheSocket) {
  frontend::Triage triage(100);
  triage.note_fill(0.6, Instant(0ms));
  EXPECT_FALSE(triage.screens());
  for (int i = 0; i < 10; ++i) triage.note_read(/*may_wait=*/false, /*from_stranger=*/true);
  triage.note_fill(0.4, Instant(1ms));
  EXPECT_FALSE(triage.screens());
  triage.note_fill(0.6, Instant(2ms));
  triage.note_fill(0, Instant(1s));
  EXPECT_TRUE(triage.screens());
  EXPECT_EQ(triage.blindly(7), 0);
  triage.note_fill(0, Instant(1002ms));
  EXPECT_FALSE(triage.screens());
}

TEST(Shedding, LeavesAThirdOfTheReadsToWhatMayWait) {
  frontend::Triage triage(100);
  int ordinary = 0;
  for (int i = 0; i < 30'000; ++i) {
    triage.note_fill(1, Instant(1ms * i));
    ordinary += triage.sheds() ? 0 : 1;
    triage.note_read(!triage.sheds());
  }
  EXPECT_NEAR(ordinary, 10'000, 200);
  EXPECT_EQ(triage.blindly(7), 7);
}

TEST(Shedding, ExcusesDropsOnlyWhileItLeavesRoom) {
  frontend::Triage triage(100);
  triage.note_fill(0.4, Instant(0ms));
  EXPECT_EQ(triage.blindly(7), 7);
  triage.note_fill(0.6, Instant(9ms));
  triage.note_fill(1, Instant(10ms));
  EXPECT_EQ(triage.blindly(7), 0);
  triage.note_fill(1, Instant(11ms));
  EXPECT_EQ(triage.blindly(7), 7);
  triage.note_fill(0.3, Instant(12ms));
  EXPECT_FALSE(triage.sheds());
}

}  // namespace
}  // namespace tidelock::server
