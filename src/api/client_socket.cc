#include "api/client_socket.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace tidelock::api {

ClientSocket::ClientSocket(std::vector<net::HostPort> servers, net::Poller& poller,
                           net::Waker& waker)
    : poller_(poller),
      resolver_(std::move(servers), {.wake = [&waker] { waker.wake(); }}),
      destinations_(resolver_.all_addresses()),
      socket_(net::wildcard_for(destinations_)) {
  poller_.watch(socket_.fd());
}

bool ClientSocket::poll() {
  if (!resolver_.poll()) return false;
  const std::vector<net::Address> before = std::exchange(destinations_, resolver_.all_addresses());
  // The socket was opened before the names showed which family they have.
  if (!destinations_.empty() &&
      std::ranges::count(destinations_, socket_.address().is_ipv6(), &net::Address::is_ipv6) == 0) {
    try {
      net::UdpSocket other(net::wildcard_for(destinations_));
      poller_.watch(other.fd());
      poller_.forget(socket_.fd());
      socket_ = std::move(other);
    } catch (const Error&) {
      destinations_ = before;  // This machine cannot reach the new ones.
    }
  }
  return destinations_ != before;
}

std::string ClientSocket::describe() const {
  const std::string names = absl::StrJoin(
      resolver_.names(), " or ", [](std::string* out, const auto& name) { *out += name.text(); });
  const std::vector<std::string> problems = resolver_.problems();
  return problems.empty() ? names : fmt::format("{} ({})", names, absl::StrJoin(problems, "; "));
}

}  // namespace tidelock::api
