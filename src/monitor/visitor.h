#pragma once

#include <openssl/ssl.h>

#include <atomic>
#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/time.h"
#include "net/descriptor.h"

namespace tidelock::monitor {

// One connection to the monitor: it reads one request, and sends one response. No call blocks.
//
// It keeps only the request line and the Authorization header. The HTTP library would match Range
// with a regular expression that can overflow the stack, send ranges without checking their
// bounds, and answer Accept-Encoding with Brotli at its slowest setting.
class Visitor {
 public:
  static constexpr std::size_t kMaxRequestBytes = 32 << 10;
  static constexpr std::size_t kMaxTlsBytes = 2 * kMaxRequestBytes;  // With the handshake.

  enum class Stage : std::uint8_t { kAsking, kAsked, kListening, kGone };

  // `socket` is non-blocking, and `tls` may be null.
  Visitor(net::Descriptor socket, ByteView host, SSL_CTX* tls, Instant now);
  Visitor(const Visitor&) = delete;
  Visitor& operator=(const Visitor&) = delete;
  ~Visitor();

  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] int fd() const { return socket_.get(); }
  [[nodiscard]] const Bytes& host() const { return host_; }
  [[nodiscard]] Instant arrived_at() const { return arrived_at_; }
  [[nodiscard]] short awaited_events() const;  // For poll().

  // Each goes as far as the socket allows. read() returns whether the request is now whole.
  [[nodiscard]] bool read();
  void write();

  // While the stage is kAsked, any one thread may call these.
  [[nodiscard]] const std::string& request() const { return request_; }
  void respond(std::string response);

 private:
  [[nodiscard]] bool take(char byte);  // True at the end of the request.
  void pause_or_end();

  net::Descriptor socket_;
  Bytes host_;
  Instant arrived_at_;
  BIO* io_;
  std::atomic<Stage> stage_ = Stage::kAsking;
  bool awaits_input_ = true;  // TLS can need to write in order to read, and the reverse.
  std::size_t received_ = 0;
  std::size_t sent_ = 0;
  std::string line_, request_, response_;
};

}  // namespace tidelock::monitor
