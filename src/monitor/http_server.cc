#include "monitor/http_server.h"

#include <algorithm>

#include "base/error.h"
#include "net/descriptor.h"

namespace tidelock::monitor {
namespace {

// Its calls block, until the timeouts that the library has set on the socket.
class Connection final : public httplib::Stream {
 public:
  Connection(int socket, SSL_CTX* tls)
      : socket_(socket, "accept a visitor"), io_(::BIO_new_socket(socket, BIO_NOCLOSE)) {
    if (tls != nullptr) io_ = ::BIO_push(::BIO_new_ssl(tls, /*client=*/0), io_);
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() override { ::BIO_free_all(io_); }

  ssize_t read(char* into, std::size_t size) override {
    if (allowance_ == 0) return -1;
    const int count = ::BIO_read(io_, into, static_cast<int>(std::min(size, allowance_)));
    if (count > 0) allowance_ -= count;
    return count;
  }
  ssize_t write(const char* from, std::size_t size) override {
    const int count = ::BIO_write(io_, from, static_cast<int>(size));
    return count > 0 || size == 0 ? count : -1;  // After zero, the library would try for ever.
  }

  [[nodiscard]] bool is_readable() const override { return true; }
  [[nodiscard]] bool is_writable() const override { return true; }
  [[nodiscard]] int socket() const override { return socket_.get(); }
  // No answer depends on an address.
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}

 private:
  net::Descriptor socket_;
  BIO* io_;
  std::size_t allowance_ = HttpServer::kMaxRequestBytes;
};

}  // namespace

void HttpServer::use_tls(const std::filesystem::path& certificate,
                         const std::filesystem::path& key) {
  tls_.reset(::SSL_CTX_new(::TLS_server_method()));
  if (!tls_ || SSL_CTX_set_min_proto_version(tls_.get(), TLS1_2_VERSION) != 1 ||
      ::SSL_CTX_use_certificate_chain_file(tls_.get(), certificate.c_str()) != 1 ||
      ::SSL_CTX_use_PrivateKey_file(tls_.get(), key.c_str(), SSL_FILETYPE_PEM) != 1) {
    throw Error("cannot use {} with {}; they must be a readable certificate and its key, in PEM",
                certificate.string(), key.string());
  }
}

bool HttpServer::process_and_close_socket(int socket) {
  Connection connection(socket, tls_.get());
  bool closed = false;
  return process_request(connection, /*close_connection=*/true, closed, nullptr);
}

}  // namespace tidelock::monitor
