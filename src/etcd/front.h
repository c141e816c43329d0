// The etcd front serves one space of records through etcd's v3 API, as gRPC and as JSON. It keeps
// nothing that it cannot load again. See docs/etcd.md, and docs/internals/etcd.md for the design.
#pragma once

#include <memory>
#include <string>

#include "api/setup.h"
#include "http/server.h"

namespace tidelock::etcd {

inline constexpr const char* kUsualAddress = "127.0.0.1:2379";

struct Core;

class Front {
 public:
  struct Options {
    std::string space = "etcd";
    std::string
        advertised;  // The fronts' URLs, with commas, and ours first. By default, only ours.
    std::size_t threads = 2;
    std::size_t max_connections = 20'000;  // Fewer if the process may not open so many files.
  };

  // Serves on its own threads, and warns through `setup.sources`. Throws Error.
  Front(const api::Setup& setup, const http::Listen& listen, const Options& options);
  ~Front();

  // Ends streams and waits, so that their clients move on, and gives other calls, and the
  // withdrawals from locks, up to `limit`.
  void drain(Duration limit);
  bool reload_certificate() { return server_->reload_certificate(); }

  [[nodiscard]] std::string url() const;

 private:
  std::unique_ptr<Core> core_;
  std::unique_ptr<http::Server> server_;
};

}  // namespace tidelock::etcd
