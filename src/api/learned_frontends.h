#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "config/config.h"
#include "protocol/client_messages.h"

namespace tidelock::api {

// What this process has found out about a cluster's frontends. The configured ones may all have
// been replaced, so every client tries these too. Every thread may use it.
class LearnedFrontends {
 public:
  // Configurations that name the same frontends share one, for as long as anybody holds it.
  [[nodiscard]] static std::shared_ptr<LearnedFrontends> of(const config::Config& config);

  void set_from_cluster(std::vector<nopaxos::Endpoint> frontends);
  void set_from_file(std::vector<nopaxos::Endpoint> frontends);  // A later version of the file.
  [[nodiscard]] std::vector<nopaxos::Endpoint> all() const;
  [[nodiscard]] std::uint64_t edition() const { return edition_; }  // It rises when all() changes.

 private:
  void replace(std::vector<nopaxos::Endpoint>& list, std::vector<nopaxos::Endpoint> frontends);

  std::atomic<std::uint64_t> edition_ = 0;
  std::vector<nopaxos::Endpoint> from_cluster_;
  std::vector<nopaxos::Endpoint> from_file_;
};

}  // namespace tidelock::api
