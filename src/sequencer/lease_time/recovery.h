#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"
#include "protocol/client_messages.h"

namespace tidelock::nopaxos {

// For holders an outage lasts longer than for the servers. It is over once every frontend has
// worked off its urgent backlog, and the clients that lost their frontends have found one again.
class Recovery {
 public:
  // One frontend that stays late must not hold every lease for ever.
  static constexpr Duration kLongest = 10s;
  static constexpr Duration kLongestLap = 1800ms;  // A client has then tried every address.

  // For a search that passes `dead` addresses (rule 6 of docs/internals/protocol.md). It takes one
  // more step to arrive, and its frontend needs another to notice that it is late.
  [[nodiscard]] static Duration time_to_search(std::size_t dead) {
    return std::min<Duration>((dead + 2) * kMaxDeferral, kLongestLap);
  }

  // Clients may need `search` more to find a frontend.
  void begin(Duration search) {
    search_left_ = goes_on() ? std::max(search_left_, search) : search;
    left_ = kLongest;
  }
  // The frontends came back `ago`, perhaps before this sequencer started.
  void resume(Duration ago, std::size_t dead) {
    const Duration left = std::max(left_, kLongest - ago);
    begin(std::max(time_to_search(dead) - ago, 0ns));
    left_ = left;
  }
  void end() { left_ = {}; }

  // Most frontends could be found for `elapsed`, but `dead` addresses have none.
  void search_for(Duration elapsed, std::size_t dead) {
    search_left_ = std::clamp(search_left_ - elapsed, 0ns, time_to_search(dead));
  }
  // Some frontend has been in service for `elapsed`.
  void serve_for(Duration elapsed, bool has_backlog) {
    left_ = std::max(left_ - elapsed, 0ns);
    if (!has_backlog && search_left_ == 0ns) end();
  }

  [[nodiscard]] bool goes_on() const { return left_ > 0ns; }

 private:
  Duration left_{};
  Duration search_left_{};
};

}  // namespace tidelock::nopaxos
