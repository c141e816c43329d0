#include "monitor/monitor.h"

#include "monitor/site.h"

namespace tidelock::monitor {
namespace {

// The page may load nothing from elsewhere, run no inline script, and be framed by nobody.
constexpr const char* kContentPolicy =
    "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'";

http::Settings server_settings() {
  return {.max_connections = 256,  // Well within the usual 1,024 descriptors.
          .io_timeout = 2min,
          .headers = {{"Content-Security-Policy", kContentPolicy}}};
}

}  // namespace

// A mistake in `listen` is reported at once, before the first look at the cluster.
Monitor::Monitor(const config::Path& config_file, const http::Listen& listen)
    : Monitor(config_file, std::make_unique<http::Server>(listen, server_settings())) {}

Monitor::Monitor(const config::Path& config_file, std::unique_ptr<http::Server> server)
    : lookout_(config_file), server_(std::move(server)) {
  server_->start([this](http::Loop& loop) { return std::make_unique<Site>(lookout_, loop); });
}

}  // namespace tidelock::monitor
