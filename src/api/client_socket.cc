#include "api/client_socket.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "config/endpoints.h"

namespace tidelock::api {

constexpr int kSocketBuffers = 2 << 20;  // For a whole stream of calls. The system may give less.

ClientSocket::ClientSocket(const config::Config& config, const Sources& sources,
                           net::Poller& poller, net::Waker& waker)
    : poller_(poller),
      proxies_(config.proxies.size()),
      zone_(config.client_zone),
      resolver_(frontend_names(config),
                {.wake = [&waker] { waker.wake(); }, .look_up = sources.look_up}),
      learned_(LearnedFrontends::of(config)),
      destinations_(resolver_.all_addresses()),
      socket_(net::wildcard_for(destinations_)) {
  std::ignore = socket_.enlarge_buffers(kSocketBuffers);
  poller_.watch(socket_.fd());
}

bool ClientSocket::poll() {
  if (!resolver_.poll()) return false;
  const std::vector<net::Address> before = std::exchange(destinations_, resolver_.all_addresses());
  // The socket was opened before the names showed which family they have.
  if (!destinations_.empty() &&
      std::ranges::count(destinations_, socket_.address().is_ipv6(), &net::Address::is_ipv6) == 0) {
    try {
      move_to(net::UdpSocket(net::wildcard_for(destinations_)));
    } catch (const Error&) {
      destinations_ = before;  // This machine cannot reach the new ones.
    }
  }
  return destinations_ != before;
}

void ClientSocket::move_to(net::UdpSocket other) {
  spare_.reset();
  std::ignore = other.enlarge_buffers(kSocketBuffers);
  poller_.watch(other.fd());
  poller_.forget(socket_.fd());
  socket_ = std::move(other);
}

void ClientSocket::seek_working_port(const net::Address& to, const seal::ClientChannel& channel,
                                     Instant now) {
  if (probe_at_ == kNever) probe_at_ = now + patience_;
  try {
    if (spare_ && ::recv(spare_->fd(), nullptr, 0, MSG_DONTWAIT) >= 0) {
      patience_ += kProbeInterval;
      probe_at_ = now + patience_;
      move_to(std::move(*spare_));
    } else if (now >= probe_at_) {
      probe_at_ = now + kProbeInterval;
      Bytes probe;
      channel.probe(probe);
      spare_.emplace(socket_.address().with_port(0)).send(to, probe);
    }
  } catch (const Error&) {
    spare_.reset();  // No descriptor is to be had. The present port may yet work.
  }
}

void ClientSocket::on_datagram(bool has_messages) {
  spare_.reset();
  probe_at_ = kNever;
  if (has_messages) patience_ = kProbeInterval;
}

client::KnownFrontends ClientSocket::frontends() const {
  client::KnownFrontends known{.zone = zone_, .learned = learned_->all()};
  for (std::size_t name = 0; name < resolver_.names().size(); ++name) {
    for (const net::Address& address : resolver_.addresses(name)) {
      (name < proxies_ ? known.proxies : known.sequencers).push_back(config::endpoint_of(address));
    }
  }
  return known;
}

void ClientSocket::share_news(client::FrontendList& list) const {
  if (std::optional news = list.take_news()) learned_->set_from_cluster(std::move(*news));
}

std::string ClientSocket::describe() const {
  const std::string names = absl::StrJoin(
      resolver_.names(), " or ", [](std::string* out, const auto& name) { *out += name.text(); });
  const std::vector<std::string> problems = resolver_.problems();
  return problems.empty() ? names : fmt::format("{} ({})", names, absl::StrJoin(problems, "; "));
}

}  // namespace tidelock::api
