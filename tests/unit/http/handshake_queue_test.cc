#include "http/handshake_queue.h"

#include <gmock/gmock.h>

#include <string>

namespace tidelock::http {
namespace {

class Handshakes : public testing::Test {
 protected:
  // One step for each letter.
  void add(const Bytes& host, bool has_begun, std::string_view letters) {
    for (const char letter : letters) {
      queue.add(host, has_begun, [this, letter] {
        order += letter;
        return letter != '-';
      });
    }
  }

  std::string run() {
    io.run();
    return order;
  }

  boost::asio::io_context io;
  HandshakeQueue queue{io};
  std::string order;
};

TEST_F(Handshakes, ThoseThatHaveBegunFinishFirst) {
  add("one", false, "ab");
  add("one", true, "X");
  add("two", true, "Y");
  EXPECT_EQ(run(), "XYab");
}

TEST_F(Handshakes, TheOldestAndTheNewestTakeTurns) {
  add("one", false, "abcde");
  EXPECT_EQ(run(), "aebdc");
}

TEST_F(Handshakes, AHostWaitsForNoCrowdOfAnothers) {
  add("one", false, "abc");
  add("two", false, "x");
  add("one", false, "def");
  EXPECT_EQ(run(), "afxebdc");
}

TEST_F(Handshakes, OnesThatNeverFinishShutOutNoNewOne) {
  add("one", true, "XXXXXXXXXX");
  add("one", false, "a");
  EXPECT_EQ(run(), "XXXXXXXXaXX");
}

TEST_F(Handshakes, ClosedConnectionsUseUpNoTurn) {
  add("one", false, "--abc--");
  EXPECT_EQ(run(), "--a--cb");
}

}  // namespace
}  // namespace tidelock::http
