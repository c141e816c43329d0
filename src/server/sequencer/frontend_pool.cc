#include "server/sequencer/frontend_pool.h"

#include <utility>

#include "base/cores.h"
#include "net/clock.h"

namespace tidelock::server {
namespace {

std::size_t count_frontends(const config::Config& config) {
  // Under twice the six of release 0.2: a return to half as many would slow lease time for 30 s.
  constexpr std::size_t kMostByDefault = 10;
  if (config.frontend_threads > 0) return config.frontend_threads;
  if (!config.proxies.empty()) return 1;  // Only for clients that can reach no proxy.
  const std::size_t cores = usable_cores();
  return std::clamp<std::size_t>(cores / 4 + cores / 16, 1, kMostByDefault);
}

}  // namespace

FrontendPool::FrontendPool(const Setup& setup, Bell& main_bell)
    : bells_(count_frontends(setup.config)), placement_(bells_.size(), net::now()) {
  // The kernel steers each connection's datagrams to one socket, so frontends share nothing.
  const net::Address& address = setup.client_address;
  for (auto& socket : net::UdpSocket::steered(address, bells_.size(), seal::kSteeringOffset)) {
    frontends_.emplace_back(setup, frontends_.size(), std::move(socket), main_bell, bells_.front());
    frontends_.back().port().frontend().set_threads(bells_.size());
  }
  while (threads_.size() < size()) threads_.emplace_back(threads_.size(), frontends_, bells_);
  log::info("listening", {{"address", address.text()}, {"frontend_threads", size()}});
}

void FrontendPool::follow_load(bool stamping, Instant now) {
  if (!placement_.is_due(now)) return;
  Placement::Worked worked;
  for (std::size_t number = 0; number < size(); ++number) {
    worked.frontends.push_back(frontends_[number].time_worked());
    worked.threads.push_back(threads_[number].time_worked());
  }
  placement_.update(worked, stamping && net::has_cores_to_spin(), now);
  if (!std::exchange(stamping_, stamping) && stamping) placement_.scatter();
  for (std::size_t number = 0; number < size(); ++number) {
    frontends_[number].assign(placement_.crew_of(number), bells_);
  }
}

}  // namespace tidelock::server
