// The gateway serves the lease operations as JSON over HTTP. It has no key and no state of its own:
// it calls the cluster as an ordinary client, with the key that each request brings.
#pragma once

#include <cstddef>
#include <functional>
#include <string>

#include "client/client.h"
#include "config/config.h"
#include "gateway/token_floor.h"
#include "http/server.h"

namespace tidelock::gateway {

inline constexpr const char* kUsualAddress = "127.0.0.1:7481";

class Gateway {
 public:
  struct Options {
    std::size_t threads = 2;
    std::size_t max_connections = 20'000;  // Fewer if the process may not open so many files.
    client::Settings client;
    // Any thread calls this once when no frontend answers it, with the addresses and what is wrong.
    std::function<void(const std::string&)> on_silence;
  };

  // Serves on its own threads, and raises the process's limit on open files. Throws Error.
  Gateway(const config::Config& config, const http::Listen& listen, const Options& options);

  // See http::Server.
  void drain(Duration limit) { server_.drain(limit); }
  bool reload_certificate() { return server_.reload_certificate(); }

  [[nodiscard]] const std::string& url() const { return server_.url(); }
  [[nodiscard]] std::size_t max_connections() const { return max_connections_; }

 private:
  std::size_t max_connections_;
  TokenFloors floors_;
  http::Server server_;
};

}  // namespace tidelock::gateway
