#include "client/frontend_list.h"

#include <algorithm>
#include <utility>

namespace tidelock::client {

FrontendList::FrontendList(KnownFrontends known, std::uint64_t random) : random_(random) {
  set_known(std::move(known));
}

void FrontendList::set_known(KnownFrontends known) {
  known_ = std::move(known);
  put_in_order();
  use(std::ranges::find(order_, current_) - order_.begin());
}

void FrontendList::follow(nopaxos::Route route) {
  if (!std::ranges::all_of(route.frontends, &nopaxos::Endpoint::valid)) return;
  route_expires_at_ = kNever;
  route_.digest = route.digest;
  if (std::ranges::count(order_, route.sender) == 0) return;
  route_ = std::move(route);
  put_in_order();
  use(0);
}

void FrontendList::move_on(Instant now) {
  route_expires_at_ = now + kReturnAfter;
  use(position_ + 1);
}

void FrontendList::stay_with(const nopaxos::Endpoint& frontend) {
  const auto found = std::ranges::find(order_, frontend);
  if (found != order_.end()) use(found - order_.begin());
}

// Any frontend that works knows which others do. So the sequencers come early, or else a client
// would try every proxy in vain when all have died.
void FrontendList::put_in_order() {
  order_.clear();
  const auto add = [&](const std::vector<nopaxos::Endpoint>& group, std::uint64_t first) {
    for (std::size_t i = 0; i < group.size(); ++i) {
      const nopaxos::Endpoint& endpoint = group[(first % group.size() + i) % group.size()];
      if (std::ranges::count(order_, endpoint) == 0) order_.push_back(endpoint);
    }
  };
  add(route_.frontends, 0);
  add(known_.proxies, random_);
  const std::size_t proxies = order_.size();
  add(known_.sequencers, random_);
  const auto at = [&](std::size_t position) { return order_.begin() + std::ptrdiff_t(position); };
  std::rotate(at(std::min(proxies, kTriedBeforeSequencers)), at(proxies), order_.end());
}

void FrontendList::use(std::size_t position) {
  position_ = position < order_.size() ? position : 0;
  current_ = order_.empty() ? nopaxos::Endpoint{} : order_[position_];
}

}  // namespace tidelock::client
