// The monitor serves metrics, health checks and the status page over HTTP. It is one more reader of
// the servers' sealed reports, so no server speaks HTTP, and the service does not need it.
#pragma once

#include <memory>
#include <string>

#include "http/server.h"
#include "monitor/lookout.h"

namespace tidelock::monitor {

inline constexpr const char* kUsualAddress = "127.0.0.1:7480";

class Monitor {
 public:
  // Serves on its own threads. Throws Error.
  Monitor(const config::Path& config_file, const http::Listen& listen);

  [[nodiscard]] const std::string& url() const { return server_->url(); }
  bool reload_certificate() { return server_->reload_certificate(); }

 private:
  Monitor(const config::Path& config_file, std::unique_ptr<http::Server> server);

  Lookout lookout_;
  std::unique_ptr<http::Server> server_;
};

}  // namespace tidelock::monitor
