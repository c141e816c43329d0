// The HTTP/1.1, gRPC and TLS server of the monitor, the gateway and the etcd front, on Boost.Beast
// and nghttp2.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/time.h"
#include "http/message.h"
#include "http/rpc.h"
#include "net/address.h"

namespace tidelock::http {

// One of the server's threads. It serves a share of the connections, and must never block.
class Loop {
 public:
  virtual ~Loop() = default;

  virtual void post(std::function<void()> job) = 0;  // The only one that other threads may call.
  // Calls `ready` again and again while `fd` is readable.
  virtual void watch(int fd, std::function<void()> ready) = 0;
  // A loop has one alarm, which each call replaces.
  virtual void set_alarm(Duration after, std::function<void()> ring) = 0;
};

// Each loop has a handler of its own.
class Handler {
 public:
  virtual ~Handler() = default;

  virtual void handle(std::shared_ptr<Exchange> exchange) = 0;
  // The server calls this with the head of a request whose body is over `max_body_bytes`. False
  // refuses the body as too large. Otherwise the handler, now or later, either responds or calls
  // read_large_body(), which leads to handle().
  [[nodiscard]] virtual bool consider_large_body(const std::shared_ptr<Exchange>& /*exchange*/) {
    return false;
  }
  // Words the server's own refusal of a request that is malformed, too large, too slow or one too
  // many.
  [[nodiscard]] virtual Response refusal(Status status, std::string_view why) const = 0;
  // For a server that speaks gRPC. It may give null only after it has finished the call.
  [[nodiscard]] virtual std::shared_ptr<Rpc::Listener> open_rpc(const RpcHead& /*head*/, Rpc& rpc) {
    rpc.finish({RpcStatus::Code::kUnimplemented});
    return nullptr;
  }
};

using MakeHandler = std::function<std::unique_ptr<Handler>(Loop&)>;

struct Listen {
  net::Address address;               // Port zero is any free one.
  std::filesystem::path certificate;  // With these it speaks TLS, as it must beyond loopback.
  std::filesystem::path certificate_key;
  bool has_secrets = true;          // If no request or response has one, it needs no TLS anywhere.
  std::filesystem::path client_ca;  // If given, each client must show a certificate from it.
};

struct Settings {
  std::size_t threads = 1;
  std::size_t max_connections = 256;
  std::size_t max_header_bytes = 32 << 10;
  std::size_t max_body_bytes = 16 << 10;
  std::size_t max_large_body_bytes = 1 << 20;
  // For a handshake and its first request, less their wait for the server; for each later request
  // from its first byte; and for the client to take any more of a response.
  Duration io_timeout = 5s;
  Duration idle_timeout =
      2min;                  // Between requests. Load balancers usually close theirs after 60 s.
  Headers headers;           // For every response.
  bool speaks_grpc = false;  // To a client that begins with the preface of HTTP/2.
  bool streams_may_stall = false;  // Then their clients may stop reading for any time.
  // While this is true, new connections wait to be accepted. The first loop calls it.
  std::function<bool()> holds_back{};
  RpcStatus too_large;  // Ends a call that has a message of over `max_body_bytes`.
};

// Raises the process's limit on open files, and returns how many of the connections it then has
// room for. Throws Error if that is too few.
[[nodiscard]] std::size_t make_room_for_connections(std::size_t connections, std::size_t threads);

class Server {
 public:
  Server(const Listen& listen, Settings settings);  // Binds the port. Throws Error.
  ~Server();                                        // Closes every connection at once.

  void start(const MakeHandler& make_handler);  // Serves on its own threads.

  // Refuses new connections, and returns once no request is in progress, or after `limit`.
  void drain(Duration limit);
  // If the certificate's or its key's file has changed, new connections use them, and it returns
  // true. If they cannot be used, it keeps the old ones and throws Error, once for each change.
  bool reload_certificate();

  [[nodiscard]] const std::string& url() const;  // With a slash at the end.

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidelock::http
