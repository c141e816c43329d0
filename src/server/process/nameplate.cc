#include "server/process/nameplate.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

namespace tidelock::server {
namespace {

net::Descriptor local_socket() {
  return {::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a local socket"};
}

// Calls bind or connect. A name that starts with a zero is in no folder, and goes with its process.
int at_name_of(const net::HostPort& served, const net::Descriptor& socket, auto call) {
  sockaddr_un name{.sun_family = AF_UNIX};
  // The port comes first, because a long host name is cut short.
  const std::size_t size = fmt::format("tidelock {} {}", served.port(), served.host())
                               .copy(&name.sun_path[1], sizeof name.sun_path - 1);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&name),
              offsetof(sockaddr_un, sun_path) + 1 + size);
}

}  // namespace

Nameplate::Nameplate(const net::HostPort& served) : socket_(local_socket()) {
  net::require(at_name_of(served, socket_, ::bind), "claim the local name of " + served.text());
  net::require(::listen(socket_.get(), SOMAXCONN), "listen on a local socket");
}

void Nameplate::forget_finders() const {
  const int finder = ::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC);
  if (finder >= 0) ::close(finder);
}

std::optional<Process> Nameplate::find(const net::HostPort& served) {
  const net::Descriptor socket = local_socket();
  ucred owner{};
  socklen_t size = sizeof owner;
  if (at_name_of(served, socket, ::connect) < 0 ||
      ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &owner, &size) < 0) {
    return std::nullopt;
  }
  if (owner.uid != ::geteuid()) return std::nullopt;  // Anyone could have taken the name.
  return Process::adopt(owner.pid);
}

}  // namespace tidelock::server
