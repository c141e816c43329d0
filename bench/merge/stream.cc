#include "bench/merge/stream.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <thread>

#include "base/error.h"
#include "net/clock.h"

namespace tidelock::bench {
namespace {

constexpr std::size_t kLongestLine = 16 << 20;
constexpr std::size_t kReadSize = 256 << 10;
constexpr Duration kConnectInterval = 200ms;

template <class T>
void set_option(const net::Descriptor& socket, int level, int name, const T& value) {
  net::require(::setsockopt(socket.get(), level, name, &value, sizeof value),
               "set up a TCP socket");
}

net::Descriptor open_socket(const net::Address& address) {
  return {::socket(address.raw()->sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a TCP socket"};
}

// True if the call was only interrupted.
bool must_repeat(ssize_t result) {
  if (result > 0) return false;
  if (result == 0) throw Error("the connection was closed");
  if (errno == EINTR) return true;
  if (errno == EAGAIN) throw Error("it was silent for {} s", Stream::kLongestSilence / 1s);
  throw Error("the connection failed: {}", net::last_error());
}

}  // namespace

Stream::Stream(net::Descriptor socket) : socket_(std::move(socket)) {
  const timeval timeout{.tv_sec = kLongestSilence / 1s};
  set_option(socket_, SOL_SOCKET, SO_RCVTIMEO, timeout);
  set_option(socket_, SOL_SOCKET, SO_SNDTIMEO, timeout);
  set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
}

Stream Stream::connect(const net::Address& to, Instant deadline) {
  for (;; std::this_thread::sleep_for(kConnectInterval)) {
    Stream stream(open_socket(to));
    if (::connect(stream.socket_.get(), to.raw(), to.size()) == 0) return stream;
    const std::string why = net::last_error();
    if (net::now() >= deadline) throw Error("cannot connect to {}: {}", to.text(), why);
  }
}

void Stream::write(ByteView bytes) const {
  while (!bytes.empty()) {
    const ssize_t sent = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (!must_repeat(sent)) bytes.remove_prefix(sent);
  }
}

void Stream::read_more() {
  thread_local Bytes piece(kReadSize, '\0');
  const ssize_t got = ::recv(socket_.get(), piece.data(), piece.size(), 0);
  if (!must_repeat(got)) buffer_.append(piece, 0, got);
}

std::string Stream::read_line() {
  std::size_t end = 0;
  while ((end = buffer_.find('\n')) == Bytes::npos) {
    if (buffer_.size() > kLongestLine) throw Error("it sent a line that is too long");
    read_more();
  }
  std::string line = buffer_.substr(0, end);
  buffer_.erase(0, end + 1);
  return line;
}

void Stream::read_to_file(std::uint64_t size, const net::Descriptor& file) {
  while (size > 0) {
    if (buffer_.empty()) read_more();
    const ssize_t written = ::write(file.get(), buffer_.data(), std::min(size, buffer_.size()));
    net::require(written, "write the recording");
    buffer_.erase(0, written);
    size -= written;
  }
}

Listener::Listener(const net::Address& local) : socket_(open_socket(local)) {
  set_option(socket_, SOL_SOCKET, SO_REUSEADDR, 1);
  net::require(::bind(socket_.get(), local.raw(), local.size()), "listen at " + local.text());
  net::require(::listen(socket_.get(), SOMAXCONN), "listen at " + local.text());
}

std::optional<Stream> Listener::accept(Instant deadline) const {
  pollfd readable{.fd = socket_.get(), .events = POLLIN};
  const auto wait_ms = static_cast<int>(std::max(deadline - net::now(), 0ns) / 1ms);
  if (::poll(&readable, 1, wait_ms) <= 0) return std::nullopt;
  return Stream({::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept a connection"});
}

}  // namespace tidelock::bench
