#include "server/process/log.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <thread>

namespace tidelock::server {
namespace {

using namespace testing;

std::vector<std::string> lines_of(auto story) {
  internal::CaptureStderr();
  {
    const log::Writer writer("replica-3");
    story();
  }
  return absl::StrSplit(internal::GetCapturedStderr(), '\n', absl::SkipEmpty());
}

TEST(Log, AValueCannotForgeAFieldOrALine) {
  const auto lines = lines_of([] {
    log::warn("disk in doubt", {{"slot", 7}, {"why", "torn\nlevel=\"info\""}, {"file", ""}});
  });
  ASSERT_THAT(lines, SizeIs(1));
  EXPECT_THAT(lines[0], ContainsRegex("^time=[-0-9]+T[:.0-9]+Z level=warning server=replica-3 "));
  EXPECT_THAT(lines[0],
              EndsWith(R"(event="disk in doubt" slot=7 why="torn\nlevel=\"info\"" file="")"));
}

TEST(Log, AFloodIsCutShortAndCountedAndHidesNoOtherEvent) {
  const auto lines = lines_of([] {
    for (int i = 0; i < 10'000; ++i) log::info("flood");
    log::error("rare");
    std::this_thread::sleep_for(1s);
    log::info("flood");
  });
  EXPECT_THAT(lines, SizeIs(Lt(100)));
  EXPECT_THAT(lines, Contains(EndsWith("event=rare")));
  EXPECT_THAT(lines, Contains(HasSubstr("event=flood suppressed=")));
}

TEST(Log, AReaderThatStopsReadingStallsNobody) {
  const auto story = [] {
    std::array<int, 2> unread{};
    if (::pipe(unread.data()) < 0 || ::dup2(unread[1], STDERR_FILENO) < 0) std::abort();
    const log::Writer writer("replica-3");
    const std::string more_than_a_pipe_holds(100'000, 'x');
    std::vector<std::string> events(1000);
    for (std::string& event : events) {
      event = std::to_string(&event - events.data());
      log::info(event.c_str(), {{"text", more_than_a_pipe_holds}});
    }
    ::syscall(SYS_exit_group, 0);  // ThreadSanitizer's _exit() would wait to flush stderr.
  };
  EXPECT_EXIT(story(), ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tidelock::server
