#pragma once

#include <filesystem>
#include <memory>
#include <utility>
#include <vector>

#include "api/learned_frontends.h"
#include "api/setup.h"
#include "base/error.h"
#include "config/endpoints.h"
#include "net/resolver.h"

namespace tidelock::cli {

// Gives this process's new clients the frontends that its configuration file names by now. A
// gateway has no key of its own, so the cluster can tell it nothing until somebody has called it.
class FrontendFollower {
 public:
  FrontendFollower(config::Path file, const config::Config& first)
      : file_(std::move(file)),
        first_names_(api::frontend_names(first)),
        learned_(api::LearnedFrontends::of(first)) {}

  void poll() {
    std::error_code ignored;
    if (!is_regular_file(file_, ignored)) return;  // A pipe can be read only once.
    try {
      std::vector names = api::frontend_names(config::load_for_client(file_));
      for (const net::HostPort& name : first_names_) std::erase(names, name);
      if (names != resolver_.names()) resolver_.set_names(std::move(names));
    } catch (const Error&) {
      return;  // The file may be half written, and the addresses that we have may go on working.
    }
    resolver_.poll();
    std::vector<nopaxos::Endpoint> frontends;
    for (const net::Address& address : resolver_.all_addresses()) {
      frontends.push_back(config::endpoint_of(address));
    }
    learned_->set_from_file(std::move(frontends));
  }

 private:
  config::Path file_;
  std::vector<net::HostPort> first_names_;
  std::shared_ptr<api::LearnedFrontends> learned_;
  net::Resolver resolver_{{}, {}};
};

}  // namespace tidelock::cli
