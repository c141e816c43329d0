#include "http/handshake_queue.h"

#include <boost/asio/post.hpp>

#include <limits>

namespace tidelock::http {
namespace {

// A client can split its handshake into any number of steps, which must not shut out new ones.
constexpr int kMostBegunInARow = 8;

}  // namespace

void HandshakeQueue::add(const Bytes& host, bool has_begun, Step step) {
  if (empty()) boost::asio::post(io_, [this] { take_step(); });
  (has_begun ? begun_ : new_).add(host, std::move(step));
}

void HandshakeQueue::take_step() {
  if (!begun_.empty() && begun_in_a_row_++ < kMostBegunInARow) {
    begun_.run_next_hosts_oldest();
  } else {
    begun_in_a_row_ = 0;
    newest_is_next_ ? new_.run_newest() : new_.run_next_hosts_oldest();
    newest_is_next_ = !newest_is_next_;
  }
  if (!empty()) boost::asio::post(io_, [this] { take_step(); });
}

void HandshakeQueue::Steps::add(const Bytes& host, Step step) {
  by_host_.emplace(host, ++arrivals_);
  by_arrival_.try_emplace(arrivals_, host, std::move(step));
}

void HandshakeQueue::Steps::run_newest() {
  while (!empty() && !run(std::prev(by_arrival_.end()))) {
  }
}

void HandshakeQueue::Steps::run_next_hosts_oldest() {
  while (!empty()) {
    const auto next = by_host_.upper_bound({last_host_, std::numeric_limits<std::uint64_t>::max()});
    auto [host, arrival] = next == by_host_.end() ? *by_host_.begin() : *next;
    if (!run(by_arrival_.find(arrival))) continue;
    last_host_ = std::move(host);
    return;
  }
}

bool HandshakeQueue::Steps::run(ByArrival::iterator step) {
  const ByArrival::node_type taken = by_arrival_.extract(step);
  by_host_.erase({taken.mapped().first, taken.key()});
  return taken.mapped().second();
}

}  // namespace tidelock::http
