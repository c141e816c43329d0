#include "http/server.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_future.hpp>

#include <algorithm>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

#include "base/background_thread.h"
#include "base/error.h"
#include "http/connection.h"
#include "net/clock.h"
#include "net/descriptor.h"

namespace tidelock::http {
namespace {

constexpr Duration kSweepInterval = 250ms;
constexpr Duration kPauseWithoutDescriptors = 100ms;
constexpr Duration kPauseWhileHeldBack = 5ms;
constexpr Duration kDrainCheckInterval = 100ms;
constexpr int kAcceptedAtOnce = 64;
// In place of a pause. A descriptor that is awaited again comes after every connection that is
// ready.
constexpr Duration kStillReady = Duration::min();

using SharedTls = std::shared_ptr<asio::ssl::context>;

void set_option(int socket, int level, int name, int value) {
  net::require(::setsockopt(socket, level, name, &value, sizeof value), "set up a listener");
}

// Connections inherit the options. The probes find in 8 s that a client's host has vanished.
net::Descriptor listen_on(const net::Address& address) {
  net::Descriptor listener(
      ::socket(address.raw()->sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
      "open a socket");
  set_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(listener.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(listener.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(listener.get(), IPPROTO_TCP, TCP_KEEPIDLE, 5);
  set_option(listener.get(), IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(listener.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, 8000);
  if (::bind(listener.get(), address.raw(), address.size()) < 0 ||
      ::listen(listener.get(), SOMAXCONN) < 0) {
    net::explain_bind_failure(address);
  }
  return listener;
}

class EventLoop final : public Loop {
 public:
  explicit EventLoop(const Settings& settings)
      : settings_(settings), roster_(settings.max_connections / settings.threads) {}

  void post(std::function<void()> job) override { asio::post(io_, std::move(job)); }

  void watch(int fd, std::function<void()> ready) override {
    watch_with_pauses(fd, [ready = std::move(ready)] {
      ready();
      return Duration{};
    });
  }

  // `ready` returns how long to ignore the descriptor.
  void watch_with_pauses(int fd, std::function<Duration()> ready) {
    const int copy = ::fcntl(fd, F_DUPFD_CLOEXEC, 0);
    net::require(copy, "watch a descriptor");
    await(watched_.emplace_back(Watched{{io_, copy}, asio::steady_timer(io_), std::move(ready)}));
  }

  void set_alarm(Duration after, std::function<void()> ring) override {
    alarm_.expires_after(after);
    alarm_.async_wait([ring = std::move(ring)](ErrorCode replaced) {
      if (!replaced) ring();
    });
  }

  void prepare(const MakeHandler& make_handler) {
    handler_ = make_handler(*this);
    sweep();
  }
  void start() {
    thread_ = start_background_thread([this] { io_.run(); });
  }
  void stop() {
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

  // These three may be called from any other thread. When the first returns, every connection
  // knows.
  void enter(Roster::Phase phase) {
    asio::post(io_, asio::use_future([this, phase] { roster_.enter(phase, net::now()); })).wait();
  }
  [[nodiscard]] bool is_idle() const { return roster_.is_idle(); }
  void adopt(int fd, const net::Address& from, const SharedTls& tls) {
    Socket socket(io_);
    ErrorCode error;
    socket.assign(from.is_ipv6() ? asio::ip::tcp::v6() : asio::ip::tcp::v4(), fd, error);
    if (error) return void(::close(fd));
    asio::post(io_, [this, socket = std::move(socket), host = Bytes(from.ip()), tls]() mutable {
      serve_connection(std::move(socket), std::move(host), tls.get(),
                       {settings_, roster_, handshakes_, *handler_});
    });
  }

 private:
  struct Watched {
    asio::posix::stream_descriptor descriptor;
    asio::steady_timer pause;
    std::function<Duration()> ready;
  };

  static void await(Watched& watched) {
    watched.descriptor.async_wait(asio::posix::descriptor_base::wait_read,
                                  [&watched](ErrorCode) { attend(watched); });
  }

  static void attend(Watched& watched) {
    const Duration pause = watched.ready();
    if (pause == Duration{}) return await(watched);
    if (pause == kStillReady) {
      return asio::post(watched.pause.get_executor(), [&watched] { attend(watched); });
    }
    watched.pause.expires_after(pause);
    watched.pause.async_wait([&watched](ErrorCode) { await(watched); });
  }

  void sweep() {
    roster_.time_out(net::now());
    sweeper_.expires_after(kSweepInterval);
    sweeper_.async_wait([this](ErrorCode) { sweep(); });
  }

  const Settings& settings_;
  Roster roster_;  // It outlives the connections, which all that follows may hold.
  asio::io_context io_{1};
  asio::steady_timer sweeper_{io_};
  asio::steady_timer alarm_{io_};
  std::list<Watched> watched_;
  HandshakeQueue handshakes_{io_};
  std::unique_ptr<Handler> handler_;
  std::thread thread_;
};

// A file's ctime also moves when it is renamed into place, or its permissions are mended.
std::string version_of_tls_files(const Listen& listen) {
  std::string version;
  for (const std::filesystem::path& file :
       {listen.certificate, listen.certificate_key, listen.client_ca}) {
    struct stat now {};
    if (::stat(file.c_str(), &now) < 0) continue;
    version += fmt::format("{} {} {}.{};", now.st_ino, now.st_size, now.st_ctim.tv_sec,
                           now.st_ctim.tv_nsec);
  }
  return version;
}

SharedTls tls_for(const Listen& listen, const Settings& settings) {
  if (!listen.certificate.empty()) {
    return std::make_shared<asio::ssl::context>(load_tls(listen, settings));
  }
  if (listen.address.is_loopback() || !listen.has_secrets) return nullptr;
  throw Error(
      "bearer tokens would reach {} in the clear; add --certificate and --certificate-key, or "
      "listen on 127.0.0.1",
      listen.address.text());
}

}  // namespace

std::size_t make_room_for_connections(std::size_t connections, std::size_t threads) {
  constexpr std::size_t kFewestPerThread = 8;
  const std::size_t other_files = 512 + 8 * threads;  // Enough for a monitor beside it.
  rlimit files{};
  net::require(::getrlimit(RLIMIT_NOFILE, &files), "read the limit on open files");
  files.rlim_cur = std::clamp<rlim_t>(connections + other_files, files.rlim_cur, files.rlim_max);
  net::require(::setrlimit(RLIMIT_NOFILE, &files), "raise the limit on open files");
  const std::size_t room =
      std::min(connections, files.rlim_cur - std::min<rlim_t>(files.rlim_cur, other_files));
  if (room >= kFewestPerThread * threads) return room;
  throw Error(
      "there is room for {} connections, and each thread needs {}; raise --max-connections or "
      "`ulimit -n`",
      room, kFewestPerThread);
}

struct Server::Parts {
  Parts(Listen where, Settings chosen) : settings(std::move(chosen)), listen(std::move(where)) {}

  // The first loop accepts for all, and deals the connections out.
  Duration accept_some() {
    if (settings.holds_back && settings.holds_back()) return kPauseWhileHeldBack;
    for (int count = 0; count < kAcceptedAtOnce; ++count) {
      net::Address from;
      socklen_t size = sizeof from;
      const int fd = ::accept4(listener.get(), from.raw(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (fd < 0 && errno == EINVAL) return 1h;  // drain() has shut the listener down.
      if (fd < 0) return errno == EMFILE || errno == ENFILE ? kPauseWithoutDescriptors : Duration{};
      loops[accepted++ % loops.size()].adopt(fd, from, current_tls());
    }
    return kStillReady;
  }

  SharedTls current_tls() {
    const std::scoped_lock lock(tls_mutex);
    return tls;
  }

  Settings settings;
  Listen listen;
  std::string tls_version = version_of_tls_files(listen);
  SharedTls tls = tls_for(listen, settings);  // Guarded by tls_mutex.
  net::Descriptor listener = listen_on(listen.address);
  std::string url;
  std::mutex tls_mutex;
  std::deque<EventLoop> loops;
  std::size_t accepted = 0;
};

Server::Server(const Listen& listen, Settings settings)
    : parts_(std::make_unique<Parts>(listen, std::move(settings))) {
  net::Address bound;
  socklen_t size = sizeof bound;
  net::require(::getsockname(parts_->listener.get(), bound.raw(), &size), "name a listener");
  parts_->url = fmt::format("{}://{}/", parts_->tls ? "https" : "http", bound.text());
}

Server::~Server() {
  for (EventLoop& loop : parts_->loops) loop.stop();
}

void Server::start(const MakeHandler& make_handler) {
  Parts& parts = *parts_;
  while (parts.loops.size() < parts.settings.threads) {
    parts.loops.emplace_back(parts.settings).prepare(make_handler);
  }
  parts.loops.front().watch_with_pauses(parts.listener.get(), [&] { return parts.accept_some(); });
  for (EventLoop& loop : parts.loops) loop.start();
}

// The pause lets the loops send what the last requests left behind. A request may begin during it,
// and is then finished too.
void Server::drain(Duration limit) {
  const Instant end = net::now() + limit;
  const auto enter = [&](Roster::Phase phase) {
    for (EventLoop& loop : parts_->loops) loop.enter(phase);
  };
  const auto await_idleness = [&] {
    while (!std::ranges::all_of(parts_->loops, &EventLoop::is_idle) && net::now() < end) {
      std::this_thread::sleep_for(kDrainCheckInterval);
    }
  };
  enter(Roster::Phase::kDraining);
  ::shutdown(parts_->listener.get(), SHUT_RDWR);
  await_idleness();
  if (net::now() < end) std::this_thread::sleep_for(kDrainCheckInterval);
  enter(Roster::Phase::kClosed);
  await_idleness();
}

bool Server::reload_certificate() {
  const std::string version = version_of_tls_files(parts_->listen);
  if (std::exchange(parts_->tls_version, version) == version) return false;
  SharedTls tls = tls_for(parts_->listen, parts_->settings);
  const std::scoped_lock lock(parts_->tls_mutex);
  parts_->tls.swap(tls);
  return true;
}

const std::string& Server::url() const { return parts_->url; }

}  // namespace tidelock::http
