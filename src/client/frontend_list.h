#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/client_messages.h"

namespace tidelock::client {

// The frontends that a client's configuration names. Either list may be empty.
struct KnownFrontends {
  std::vector<nopaxos::Endpoint> proxies;
  std::vector<nopaxos::Endpoint> sequencers;  // A fallback, if there are proxies.
  Bytes zone{};                               // The client's own, whose frontends it prefers.
  std::vector<nopaxos::Endpoint> learned{};   // By other clients of this process. They come last.

  friend bool operator==(const KnownFrontends&, const KnownFrontends&) = default;
};

// The frontends in the order in which a connection tries them: those of its Route, and then the
// known ones and the cluster's Fallbacks. The connection uses one at a time.
class FrontendList {
 public:
  // A connection that has left its best frontend asks for its Route again after this long.
  static constexpr Duration kReturnAfter = 5s;
  // But a frontend outside the Route may be too slow, and a due renewal has only 1.9 s.
  static constexpr Duration kReturnFromOutsideAfter = 1s;

  // `random` spreads a fleet over the known frontends.
  FrontendList(KnownFrontends known, std::uint64_t random);

  // Stays with the present frontend, if that is still on the list.
  void set_known(KnownFrontends known);
  // False if the route's addresses are of no use here, as behind a NAT or a load balancer.
  bool follow(nopaxos::Route route);
  void set_fallbacks(nopaxos::Fallbacks fallbacks);  // Those that came with the followed Route.
  void move_on(Instant now);
  void stay_with(const nopaxos::Endpoint& frontend);  // If it is on the list.
  // The frontends that the cluster named, if a Route has been followed since the last call.
  [[nodiscard]] std::optional<std::vector<nopaxos::Endpoint>> take_news();

  [[nodiscard]] bool empty() const { return order_.empty(); }
  [[nodiscard]] bool has_route() const { return !route_.frontends.empty(); }
  [[nodiscard]] const nopaxos::Endpoint& current() const { return current_; }
  // The frontend after the present one, if both are in the Route. Otherwise null.
  [[nodiscard]] const nopaxos::Endpoint* next_in_route() const {
    const std::size_t next = position_ + 1;
    return next < std::min(route_.frontends.size(), order_.size()) ? &order_[next] : nullptr;
  }
  [[nodiscard]] const std::vector<nopaxos::Endpoint>& all() const { return order_; }
  [[nodiscard]] nopaxos::RouteDigest learned_digest() const { return route_.digest; }
  [[nodiscard]] nopaxos::RouteDigest route_digest(Instant now) const {
    const bool outside = position_ >= route_.frontends.size();
    const Duration stay = outside ? kReturnFromOutsideAfter : kReturnAfter;
    return now - stay < moved_at_ ? route_.digest : nopaxos::RouteDigest{};
  }

 private:
  static constexpr std::size_t kTriedBeforeSequencers = 3;

  void put_in_order();
  void use(std::size_t position);

  nopaxos::Endpoint current_;  // A copy, since every send reads it.
  Instant moved_at_ = kNever;  // Since the last Route.
  bool has_news_ = false;
  nopaxos::Route route_;
  KnownFrontends known_;
  nopaxos::Fallbacks fallbacks_;
  std::uint64_t random_;
  std::vector<nopaxos::Endpoint> order_;
  std::size_t position_ = 0;
};

}  // namespace tidelock::client
