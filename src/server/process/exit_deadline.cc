#include "server/process/exit_deadline.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <tuple>

#include "base/background_thread.h"
#include "base/time.h"
#include "net/clock.h"
#include "server/process/departure.h"

namespace tidelock::server {

ExitDeadline::ExitDeadline(int code, std::string last_words)
    : thread_(start_background_thread([this, code, text = std::move(last_words)] {
        // It waits in steps, so that a pause of the whole process costs no line.
        for (int step = 0; step < 10; ++step) {
          if (met_.wait_for(50ms) == std::future_status::ready) return;
          if (Departure::must_exit(net::now())) break;
        }
        if (!text.empty()) {  // From yet another thread, since the log may be stalled too.
          std::thread([&] {
            std::ignore = ::write(STDERR_FILENO, text.data(), text.size());
          }).detach();
          std::this_thread::sleep_for(100ms);
        }
        ::syscall(SYS_exit_group, code);  // A sanitizer's _exit() flushes stderr.
      })) {}

ExitDeadline::~ExitDeadline() {
  meet_.set_value();
  thread_.join();
}

}  // namespace tidelock::server
