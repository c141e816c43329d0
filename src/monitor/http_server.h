#pragma once

#include <httplib.h>

#include <filesystem>
#include <memory>

namespace tidelock::monitor {

// Answers one request on each connection, and reads only so much of it. The library alone would
// keep as many headers as anyone cared to send, and has no setting to stop that.
//
// Every header but Authorization is dropped before the library parses it. The library matches Range
// with a regular expression that can overflow the stack, sends ranges without checking their
// bounds, and answers Accept-Encoding with Brotli at its slowest setting.
class HttpServer final : public httplib::Server {
 public:
  static constexpr std::size_t kMaxRequestBytes = 32 << 10;

  // Throws Error unless they are a certificate chain and its key.
  void use_tls(const std::filesystem::path& certificate, const std::filesystem::path& key);

 private:
  bool process_and_close_socket(int socket) override;

  std::unique_ptr<SSL_CTX, decltype(&::SSL_CTX_free)> tls_{nullptr, ::SSL_CTX_free};
};

}  // namespace tidelock::monitor
