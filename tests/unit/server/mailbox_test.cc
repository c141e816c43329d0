#include "server/sequencer/mailbox.h"

#include <gtest/gtest.h>

#include <thread>

namespace tidelock::server {
namespace {

TEST(Mailbox, RefusesLettersWhenFullAndTakesThemAgainOnceRead) {
  Bell bell;
  Mailbox<Bytes> mailbox(bell);
  const Bytes letter(1000, 'x');
  std::size_t put = 0;
  for (; mailbox.put(letter); ++put) mailbox.post();

  std::size_t read = 0;
  while (mailbox.read([&](const Bytes& each) { read += each == letter; })) mailbox.post();
  EXPECT_EQ(read, put);
  EXPECT_TRUE(mailbox.put(letter));
}

TEST(Mailbox, KeepsTenThousandLongLettersInOrderForAReaderThatHasPaused) {
  Bell bell;
  Mailbox<Bytes> mailbox(bell);
  const auto letter = [](int number) { return std::to_string(number) + Bytes(1300, 'x'); };
  int put = 0;
  for (; put < 10'000; mailbox.post()) ASSERT_TRUE(mailbox.put(letter(put++)));

  int read = 0;
  while (mailbox.read([&](const Bytes& each) { EXPECT_EQ(each, letter(read++)); })) {
    if (put < 10'020) {
      ASSERT_TRUE(mailbox.put(letter(put++)));
    }
    mailbox.post();
  }
  EXPECT_EQ(read, put);
}

TEST(Mailbox, ASleepingReaderMissesNoLetter) {
  constexpr std::uint64_t kLetters = 200'000;
  Bell bell;
  Mailbox<std::uint64_t> mailbox(bell);
  const std::jthread writer([&] {
    for (std::uint64_t number = 0; number < kLetters; ++number) {
      EXPECT_TRUE(mailbox.put(number));
      mailbox.post();
    }
  });

  net::Poller poller;
  poller.watch(bell.waker().fd());
  for (std::uint64_t next = 0; next < kLetters;) {
    bell.listen();
    ASSERT_TRUE(mailbox.has_letters() || !poller.wait_for(30s).empty());
    bell.stop_listening();
    bell.waker().clear();
    mailbox.read([&](std::uint64_t number) { EXPECT_EQ(number, next++); });
  }
}

}  // namespace
}  // namespace tidelock::server
