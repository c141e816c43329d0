#include "api/client_socket.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "config/endpoints.h"

namespace tidelock::api {

constexpr int kSocketBuffers = 2 << 20;  // For a whole stream of calls. The system may give less.

ClientSocket::ClientSocket(const config::Config& config, const Sources& sources,
                           net::Poller& poller, net::Waker& waker)
    : poller_(poller),
      waker_(waker),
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

std::vector<net::Address> ClientSocket::addresses_of_family(bool ipv6) const {
  std::vector<net::Address> addresses = destinations_;
  std::erase_if(addresses, [&](const net::Address& each) { return each.is_ipv6() != ipv6; });
  return addresses;
}

bool ClientSocket::poll() {
  if (!resolver_.poll()) return std::exchange(has_new_family_, false);
  const std::vector<net::Address> before = std::exchange(destinations_, resolver_.all_addresses());
  // The socket was opened before the names showed which family they have.
  if (!destinations_.empty() && addresses_of_family(is_ipv6_).empty()) {
    try {
      spares_.close();
      on_move(std::exchange(socket_, net::UdpSocket(net::wildcard_for(destinations_))).fd());
    } catch (const Error&) {
      destinations_ = before;  // This machine cannot reach the new ones.
    }
  }
  return std::exchange(has_new_family_, false) || destinations_ != before;
}

void ClientSocket::on_move(int old_fd) {
  std::ignore = socket_.enlarge_buffers(kSocketBuffers);
  poller_.watch(socket_.fd());
  poller_.forget(old_fd);
  if (is_ipv6_ == socket_.address().is_ipv6()) return;
  is_ipv6_ = !is_ipv6_;
  has_new_family_ = true;
  waker_.wake();
}

void ClientSocket::seek_working_port(const net::Address& to, const seal::ClientChannel& channel,
                                     Instant now) {
  const auto make_probe = [&] {
    Bytes datagram;
    channel.probe(datagram);
    return datagram;
  };
  seek_working_port(to, make_probe, now);
}

void ClientSocket::seek_working_port(const net::Address& to, absl::FunctionRef<Bytes()> make_probe,
                                     Instant now) {
  if (probe_at_ == kNever) probe_at_ = now + timeout_;
  try {
    if (const int old_fd = socket_.fd(); spares_.exchange_if_answered(socket_)) {
      timeout_ += kProbeInterval;
      probe_at_ = now + timeout_;
      on_move(old_fd);
    } else if (now >= probe_at_) {
      probe_at_ = now + kProbeInterval;
      probe(to, make_probe(), now);
    }
  } catch (const Error&) {
    spares_.close();  // No descriptor is to be had. The present port may yet work.
  }
}

void ClientSocket::probe(const net::Address& to, ByteView datagram, Instant now) {
  std::vector<net::Address> targets = addresses_of_family(!is_ipv6_);
  probes_other_family_ = !probes_other_family_ && !targets.empty();
  if (!probes_other_family_) targets = {to};
  spares_.probe(targets, datagram, now);
}

void ClientSocket::send(const net::Address& to, ByteView datagram) {
  if (!socket_.send(to, datagram) && to.is_ipv6() == is_ipv6_) refused_.emplace(to, errno);
}

void ClientSocket::on_datagram(absl::FunctionRef<bool()> handle, Instant now) {
  refused_.reset();
  spares_.ignore_answers();
  probe_at_ = kNever;
  if (!handle()) return;
  heard_at_ = now;
  spares_.close();
  timeout_ = kProbeInterval;
}

client::KnownFrontends ClientSocket::frontends() const {
  client::KnownFrontends known{.zone = zone_, .learned = learned_->all()};
  for (std::size_t name = 0; name < resolver_.names().size(); ++name) {
    for (const net::Address& address : resolver_.addresses(name)) {
      if (address.is_ipv6() != is_ipv6_) continue;
      (name < proxies_ ? known.proxies : known.sequencers).push_back(config::endpoint_of(address));
    }
  }
  return known;
}

void ClientSocket::share_news(client::FrontendList& list) const {
  if (std::optional news = list.take_news()) learned_->set_from_cluster(std::move(*news));
}

std::string ClientSocket::describe() const {
  std::string names;
  for (std::size_t index = 0; index < resolver_.names().size(); ++index) {
    const net::HostPort& name = resolver_.names()[index];
    names += (index == 0 ? "" : " or ") + name.text();
    if (name.literal() || resolver_.addresses(index).empty()) continue;
    names +=
        " at " + absl::StrJoin(resolver_.addresses(index), ", ",
                               [](std::string* out, const auto& each) { *out += each.host(); });
  }
  std::vector<std::string> problems = resolver_.problems();
  if (refused_) {
    problems.push_back(fmt::format("cannot send to {}: {}", refused_->first.text(),
                                   std::generic_category().message(refused_->second)));
  }
  return problems.empty() ? names : fmt::format("{} ({})", names, absl::StrJoin(problems, "; "));
}

}  // namespace tidelock::api
