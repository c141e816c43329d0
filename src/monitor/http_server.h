#pragma once

#include <httplib.h>

#include <filesystem>
#include <list>
#include <map>
#include <memory>
#include <stop_token>

#include "monitor/visitor.h"
#include "net/poller.h"

namespace tidelock::monitor {

// The library binds the port, parses requests and formats responses. It would also give each
// connection a thread for as long as the visitor liked. So one thread of ours waits for all
// visitors at once, and a worker gets only a whole request, in memory.
class HttpServer final : public httplib::Server {
 public:
  ~HttpServer() override;

  // Throws Error unless they are a certificate chain and its key.
  void use_tls(const std::filesystem::path& certificate, const std::filesystem::path& key);

  void serve(const std::stop_token& stop);  // Once the port is bound.

 private:
  static constexpr std::size_t kWorkers = 16;
  static constexpr std::size_t kMaxVisitors = 256;  // Well within the usual 1,024 descriptors.
  static constexpr std::size_t kAdmittedPerTurn = 16;
  static constexpr Duration kTimePerTurn = 1ms;  // For each host. A TLS handshake can take as long.
  static constexpr Duration kLongestVisit = 2min;
  static constexpr Duration kPauseAfterError = 100ms;

  void attend(Visitor& visitor, httplib::ThreadPool& workers);
  void admit();
  [[nodiscard]] bool has_room() const;
  void turn_one_away();

  std::unique_ptr<SSL_CTX, decltype(&::SSL_CTX_free)> tls_{nullptr, ::SSL_CTX_free};
  net::Waker waker_;
  std::list<Visitor> visitors_;      // Oldest first. One that a worker has is never removed.
  std::map<Bytes, Duration> spent_;  // On each host, in this turn.
};

}  // namespace tidelock::monitor
