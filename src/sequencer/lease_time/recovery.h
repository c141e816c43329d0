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

  // How long a client needs to get past that many dead addresses (rule 6 of docs/protocol.md). It
  // takes one more step to arrive, and its frontend needs another to notice that it is late.
  static constexpr Duration search_past(std::size_t dead) {
    return std::min<Duration>((dead + 2) * nopaxos::kMaxDeferral, kLongestLap);
  }

  void begin(bool clients_search) {
    clients_search_ = clients_search || (goes_on() && clients_search_);
    left_ = kLongest;
    search_left_ = clients_search_ ? kLongestLap : 0ns;
  }
  void end() { left_ = {}; }

  // The cluster has served for `elapsed`. A search that began now would take `search`.
  void advance(Duration elapsed, bool has_backlog, Duration search) {
    left_ = std::max(left_ - elapsed, 0ns);
    // A frontend that is behind drops calls, and their clients search anew.
    if (clients_search_) {
      search_left_ = has_backlog ? search : std::clamp(search_left_ - elapsed, 0ns, search);
    }
    if (!has_backlog && search_left_ == 0ns) end();
  }

  [[nodiscard]] bool goes_on() const { return left_ > 0ns; }

 private:
  static constexpr Duration kLongestLap = 1800ms;  // A client has then tried every address.

  Duration left_{};
  Duration search_left_{};
  bool clients_search_ = false;
};

}  // namespace tidelock::nopaxos
