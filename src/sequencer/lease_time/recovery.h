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

  void begin(bool clients_search) {
    if (!goes_on()) search_left_ = {};
    if (clients_search) search_left_ = kLongestLap;
    left_ = kLongest;
  }
  void end() { left_ = {}; }

  // Most frontends could be found for `elapsed`. A search that began now would pass `dead`
  // addresses (rule 6 of docs/protocol.md). It takes one more step to arrive, and its frontend
  // needs another to notice that it is late.
  void search_for(Duration elapsed, std::size_t dead) {
    search_left_ = std::clamp<Duration>(search_left_ - elapsed, 0ns, (dead + 2) * kMaxDeferral);
  }
  // Some frontend has been in service for `elapsed`.
  void serve_for(Duration elapsed, bool has_backlog) {
    left_ = std::max(left_ - elapsed, 0ns);
    if (!has_backlog && search_left_ == 0ns) end();
  }

  [[nodiscard]] bool goes_on() const { return left_ > 0ns; }

 private:
  static constexpr Duration kLongestLap = 1800ms;  // A client has then tried every address.

  Duration left_{};
  Duration search_left_{};
};

}  // namespace tidelock::nopaxos
