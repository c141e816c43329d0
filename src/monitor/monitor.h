// The monitor serves metrics, health checks and the status page over HTTP. It is one more reader of
// the servers' sealed reports, so no server speaks HTTP, and the service does not need it.
#pragma once

#include <memory>
#include <string>
#include <thread>

#include "monitor/site.h"

namespace tidelock::monitor {

class HttpServer;

inline constexpr const char* kUsualAddress = "127.0.0.1:7480";

class Monitor {
 public:
  struct Options {
    config::Path config_file;
    net::Address address;      // Port zero is any free one.
    config::Path certificate;  // With these it speaks TLS, as it must beyond loopback.
    config::Path certificate_key;
  };

  explicit Monitor(const Options& options);  // Serves on its own threads. Throws Error.
  ~Monitor();

  [[nodiscard]] const std::string& url() const { return url_; }

 private:
  std::unique_ptr<HttpServer> http_;
  std::string url_;
  Lookout lookout_;
  Site site_{lookout_};
  std::jthread thread_;
};

}  // namespace tidelock::monitor
