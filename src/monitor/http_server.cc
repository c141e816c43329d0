#include "monitor/http_server.h"

#include <absl/strings/match.h>

#include <string>
#include <string_view>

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
    if (unread_.empty() && !read_needed_line()) return -1;
    const std::size_t count = unread_.copy(into, size);
    unread_.remove_prefix(count);
    return static_cast<ssize_t>(count);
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
  // The library sees only the request line, the one header that we use, and the final empty line.
  bool read_needed_line() {
    const bool is_request_line = allowance_ == HttpServer::kMaxRequestBytes;
    do {
      if (!read_line()) return false;
    } while (!is_request_line && line_ != "\r\n" &&
             !absl::StartsWithIgnoreCase(line_, "Authorization:"));
    unread_ = line_;
    return true;
  }

  bool read_line() {
    line_.clear();
    for (char byte = 0; byte != '\n'; --allowance_) {
      if (allowance_ == 0 || ::BIO_read(io_, &byte, 1) != 1) return false;
      line_ += byte;
    }
    return true;
  }

  net::Descriptor socket_;
  BIO* io_;
  std::size_t allowance_ = HttpServer::kMaxRequestBytes;
  std::string line_;
  std::string_view unread_;  // The part of line_ that the library has yet to read.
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
