#include "bench/history/recording.h"

#include <algorithm>

namespace tidelock::bench {

void Counts::operator+=(const Counts& more) {
  datagrams += more.datagrams;
  datagrams_by_window.resize(more.datagrams_by_window.size());
  std::ranges::transform(datagrams_by_window, more.datagrams_by_window, datagrams_by_window.begin(),
                         std::plus());
  beliefs_lapsed += more.beliefs_lapsed;
  preloads_seen_held += more.preloads_seen_held;
  preloads_missing += more.preloads_missing;
}

}  // namespace tidelock::bench
