// A connection's bytes, with or without TLS.
#pragma once

#include <absl/functional/any_invocable.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/ssl/stream.hpp>

#include <optional>

#include "base/bytes.h"
#include "http/handshake_queue.h"
#include "http/server.h"

namespace tidelock::http {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using Socket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;

// Throws Error unless the files are a certificate chain and its key.
[[nodiscard]] asio::ssl::context load_tls(const Listen& listen, const Settings& settings);

// One read and one write at a time. `done` must keep the transport alive.
class Transport {
 public:
  using Done = absl::AnyInvocable<void(ErrorCode, std::size_t bytes)>;

  explicit Transport(Socket socket) : socket_(std::move(socket)) {}

  void shake_hands(asio::ssl::context& tls, HandshakeQueue& queue, const Bytes& host, Done done);
  // TLS records need not carry data, so the limits on a request do not bound them. This does.
  void allow_tls_bytes(std::size_t bytes);

  // The kernel otherwise closes a connection whose peer has had no room for 8 s.
  void allow_stalls();

  void read_some(asio::mutable_buffer into, Done done);
  void write(asio::const_buffer all, Done done);
  // How long ago the kernel last sent data, which it does only as the peer makes room.
  [[nodiscard]] Duration time_since_progress();
  // How long its handshake has waited for the server, which is no fault of the client's.
  [[nodiscard]] Duration time_queued(Instant now) const;
  // Whether the peer has closed its side, or its host no longer answers. Asks the kernel.
  [[nodiscard]] bool hung_up() { return socket_.hung_up(); }

  [[nodiscard]] Socket& socket() { return socket_; }

 private:
  // What TLS reads from.
  struct PacedSocket : Socket {
    explicit PacedSocket(Socket socket) : Socket(std::move(socket)) {}

    void async_read_some(asio::mutable_buffer into, Done done);
    [[nodiscard]] bool hung_up();

    HandshakeQueue* queue = nullptr;  // During the handshake.
    std::optional<Instant> queued_at;
    Duration queued_before{};
    Bytes host;
    BIO* records = nullptr;
    std::uint64_t allowed = 0;  // In all, since the connection began.
  };

  PacedSocket socket_;
  std::optional<asio::ssl::stream<PacedSocket&>> tls_;
};

}  // namespace tidelock::http
