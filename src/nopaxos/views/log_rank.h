#pragma once

#include <tuple>

#include "protocol/view.h"

namespace tidelock::nopaxos {

// A view starts from the log with the highest rank.
// Followers learn a view's no-ops in order. So a log with a later no-op equals the leader's up to
// that no-op, and a log that lacks it cannot have helped to commit anything beyond.
inline auto rank_of_log(const View& last_normal, Slot last_noop, Slot end) {
  return std::tuple(last_normal, last_noop, end);
}

}  // namespace tidelock::nopaxos
