#include "monitor/http_server.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <map>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/error.h"
#include "net/address.h"
#include "net/clock.h"

namespace tidelock::monitor {
namespace {

using Stage = Visitor::Stage;

// A request and its response, for the library.
class Exchange final : public httplib::Stream {
 public:
  explicit Exchange(std::string_view request) : unread_(request) {}

  ssize_t read(char* into, std::size_t size) override {
    if (unread_.empty()) return -1;
    const std::size_t count = unread_.copy(into, size);
    unread_.remove_prefix(count);
    return static_cast<ssize_t>(count);
  }
  ssize_t write(const char* from, std::size_t size) override {
    response.append(from, size);
    return static_cast<ssize_t>(size);
  }

  [[nodiscard]] bool is_readable() const override { return true; }
  [[nodiscard]] bool is_writable() const override { return true; }
  // No answer depends on these.
  [[nodiscard]] int socket() const override { return 0; }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}

  std::string response;

 private:
  std::string_view unread_;
};

bool is_with_worker(const Visitor& visitor) { return visitor.stage() == Stage::kAsked; }

}  // namespace

HttpServer::~HttpServer() {
  if (svr_sock_ >= 0) ::close(svr_sock_);
}

void HttpServer::use_tls(const std::filesystem::path& certificate,
                         const std::filesystem::path& key) {
  tls_.reset(::SSL_CTX_new(::TLS_server_method()));
  if (!tls_ || SSL_CTX_set_min_proto_version(tls_.get(), TLS1_2_VERSION) != 1 ||
      ::SSL_CTX_use_certificate_chain_file(tls_.get(), certificate.c_str()) != 1 ||
      ::SSL_CTX_use_PrivateKey_file(tls_.get(), key.c_str(), SSL_FILETYPE_PEM) != 1) {
    throw Error("cannot use {} with {}; they must be a readable certificate and its key, in PEM",
                certificate.string(), key.string());
  }
  // Or a read would not return for as long as a visitor sent records with no data, as key updates.
  SSL_CTX_clear_mode(tls_.get(), SSL_MODE_AUTO_RETRY);
}

void HttpServer::serve(const std::stop_token& stop) {
  const int listener = svr_sock_;
  ::fcntl(listener, F_SETFL, O_NONBLOCK);
  ::listen(listener, SOMAXCONN);  // The library's queue holds five.
  const std::stop_callback wake(stop, [this] { waker_.wake(); });
  httplib::ThreadPool workers(kWorkers);

  while (!stop.stop_requested()) {
    std::vector<pollfd> awaited{{waker_.fd(), POLLIN, 0}, {has_room() ? listener : -1, POLLIN, 0}};
    for (const Visitor& visitor : visitors_) {
      awaited.push_back({is_with_worker(visitor) ? -1 : visitor.fd(), visitor.awaited_events(), 0});
    }
    if (::poll(awaited.data(), awaited.size(), 1000) < 0) {
      std::this_thread::sleep_for(kPauseAfterError);
    }
    waker_.clear();
    spent_.clear();

    auto ready = awaited.begin() + 2;
    for (Visitor& visitor : visitors_) {
      if ((ready++)->revents != 0) attend(visitor, workers);
    }
    const Instant too_old = net::now() - kLongestVisit;
    visitors_.remove_if([&](const Visitor& visitor) {
      return visitor.stage() == Stage::kGone ||
             (visitor.arrived_at() < too_old && !is_with_worker(visitor));
    });
    if (awaited[1].revents != 0) admit();
  }
  workers.shutdown();
}

// One host's handshakes must not keep the others waiting, least of all in the listener's queue.
void HttpServer::attend(Visitor& visitor, httplib::ThreadPool& workers) {
  Duration& spent = spent_[visitor.host()];
  if (spent >= kTimePerTurn) return;
  const Instant began = net::now();
  visitor.write();
  const bool has_asked = visitor.read();
  spent += net::now() - began;
  if (!has_asked) return;
  workers.enqueue([this, &visitor] {
    Exchange exchange(visitor.request());
    bool closed = false;
    process_request(exchange, /*close_connection=*/true, closed, nullptr);
    visitor.respond(std::move(exchange.response));
    waker_.wake();
  });
}

void HttpServer::admit() {
  for (std::size_t count = 0; count < kAdmittedPerTurn && has_room(); ++count) {
    net::Address from;
    socklen_t size = sizeof from;
    const int socket = ::accept4(svr_sock_, from.raw(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (socket < 0) {
      if (errno == EMFILE || errno == ENFILE) std::this_thread::sleep_for(kPauseAfterError);
      return;
    }
    if (visitors_.size() == kMaxVisitors) turn_one_away();
    visitors_.emplace_back(net::Descriptor(socket, "accept a visitor"), from.ip(), tls_.get(),
                           net::now());
  }
}

bool HttpServer::has_room() const {
  return visitors_.size() < kMaxVisitors || !std::ranges::all_of(visitors_, is_with_worker);
}

// The oldest of the host that has the most, so that a crowd displaces only itself.
void HttpServer::turn_one_away() {
  std::map<ByteView, std::size_t> crowds;
  for (const Visitor& visitor : visitors_) ++crowds[visitor.host()];
  visitors_.erase(std::ranges::max_element(visitors_, {}, [&](const Visitor& visitor) {
    return is_with_worker(visitor) ? 0 : crowds[visitor.host()];
  }));
}

}  // namespace tidelock::monitor
