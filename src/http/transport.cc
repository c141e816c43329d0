#include "http/transport.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>
#include <boost/asio/write.hpp>

#include <fstream>

#include "base/error.h"
#include "net/clock.h"
#include "net/descriptor.h"

namespace tidelock::http {
namespace {

// OpenSSL's own errors do not tell these causes apart.
void require_readable_text(const std::filesystem::path& file) {
  if (::access(file.c_str(), R_OK) != 0) {
    throw Error("cannot read the PEM file {}: {}", file.string(), net::last_error());
  }
  if (std::error_code unknown; !is_regular_file(file, unknown)) return;
  std::string start(16, ' ');
  std::ifstream(file).read(start.data(), std::ssize(start));
  if (start.find('\0') != std::string::npos) {
    throw Error("{} is not UTF-8 text; save it as PEM, in UTF-8", file.string());
  }
}

void require_client_certificates(SSL_CTX* tls, const std::filesystem::path& authorities) {
  require_readable_text(authorities);
  if (::SSL_CTX_load_verify_file(tls, authorities.c_str()) != 1) {
    throw Error("cannot use {}; it must have the certificates of authorities, in PEM",
                authorities.string());
  }
  ::SSL_CTX_set_client_CA_list(tls, ::SSL_load_client_CA_file(authorities.c_str()));
  ::SSL_CTX_set_verify(tls, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  constexpr unsigned char kName = 1;  // Without one, a client that resumes a session is refused.
  ::SSL_CTX_set_session_id_context(tls, &kName, 1);
}

// HTTP/2 serves only gRPC, whose clients offer nothing else. So HTTP/1.1 comes first.
int choose_protocol(SSL*, const unsigned char** chosen, unsigned char* size,
                    const unsigned char* offered, unsigned offered_size, void*) {
  static constexpr unsigned char kOurs[] = "\x08http/1.1\x02h2";
  const int result = ::SSL_select_next_proto(const_cast<unsigned char**>(chosen), size, kOurs,
                                             sizeof kOurs - 1, offered, offered_size);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

}  // namespace

asio::ssl::context load_tls(const Listen& listen, const Settings& settings) {
  require_readable_text(listen.certificate);
  require_readable_text(listen.certificate_key);
  asio::ssl::context tls(asio::ssl::context::tls_server);
  tls.set_password_callback([](auto...) { return ""; });  // Or OpenSSL would ask the terminal.
  SSL_CTX* native = tls.native_handle();
  // OpenSSL keeps a key for each algorithm, so loading checks only a key of the certificate's own.
  if (SSL_CTX_set_min_proto_version(native, TLS1_2_VERSION) != 1 ||
      ::SSL_CTX_use_certificate_chain_file(native, listen.certificate.c_str()) != 1 ||
      ::SSL_CTX_use_PrivateKey_file(native, listen.certificate_key.c_str(), SSL_FILETYPE_PEM) !=
          1 ||
      ::SSL_CTX_check_private_key(native) != 1) {
    throw Error(
        "cannot use {} with {}; they must be a readable certificate and its key, in PEM and with "
        "no passphrase",
        listen.certificate.string(), listen.certificate_key.string());
  }
  if (!listen.client_ca.empty()) require_client_certificates(native, listen.client_ca);
  if (settings.speaks_grpc) ::SSL_CTX_set_alpn_select_cb(native, choose_protocol, nullptr);
  return tls;
}

void Transport::PacedSocket::async_read_some(asio::mutable_buffer into, Done done) {
  if (ErrorCode ignored; ::BIO_number_read(records) > allowed) close(ignored);
  if (queue == nullptr) return Socket::async_read_some(into, std::move(done));
  async_wait(wait_read, [this, into, done = std::move(done)](ErrorCode error) mutable {
    if (error) return done(error, 0);
    queued_at = net::now();
    const bool has_begun = ::BIO_number_written(records) > 0;
    queue->add(host, has_begun, [this, into, done = std::move(done), has_begun]() mutable {
      queued_before += net::now() - *std::exchange(queued_at, std::nullopt);
      if (ErrorCode ignored; !has_begun && hung_up()) close(ignored);  // Spare the signature.
      Socket::async_read_some(into, std::move(done));
      return is_open();
    });
  });
}

bool Transport::PacedSocket::hung_up() {
  pollfd asked{native_handle(), POLLRDHUP, 0};
  return !is_open() || ::poll(&asked, 1, 0) > 0;
}

Duration Transport::time_queued(Instant now) const {
  return socket_.queued_before + (now - socket_.queued_at.value_or(now));
}

void Transport::shake_hands(asio::ssl::context& tls, HandshakeQueue& queue, const Bytes& host,
                            Done done) {
  constexpr std::size_t kMaxHandshakeBytes = 32 << 10;
  tls_.emplace(socket_, tls);
  socket_.queue = &queue;
  socket_.host = host;
  socket_.records = ::SSL_get_rbio(tls_->native_handle());
  allow_tls_bytes(kMaxHandshakeBytes);
  tls_->async_handshake(asio::ssl::stream_base::server,
                        [this, done = std::move(done)](ErrorCode error) mutable {
                          socket_.queue = nullptr;
                          done(error, 0);
                        });
}

void Transport::allow_tls_bytes(std::size_t bytes) {
  if (tls_) socket_.allowed = ::BIO_number_read(socket_.records) + bytes;
}

void Transport::read_some(asio::mutable_buffer into, Done done) {
  if (tls_) return tls_->async_read_some(into, std::move(done));
  socket().async_read_some(into, std::move(done));
}

void Transport::write(asio::const_buffer all, Done done) {
  if (tls_) return asio::async_write(*tls_, all, std::move(done));
  asio::async_write(socket(), all, std::move(done));
}

void Transport::allow_stalls() {
  const int never = 0;
  ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &never, sizeof never);
}

Duration Transport::time_since_progress() {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) < 0) {
    return Duration::max();  // The socket is closed.
  }
  return std::chrono::milliseconds(info.tcpi_last_data_sent);
}

}  // namespace tidelock::http
