#pragma once

#include <CLI/App.hpp>

#include <functional>
#include <string>

#include "server/setup.h"

namespace tidelock::cli {

// Where a server listens, and where it answers its supervisor's probes.
class ServerFlags {
 public:
  void declare(CLI::App& app, server::Member::Role role);
  // Adds the flags to `invocation`, and answers probes for as long as `serve` runs.
  void run(server::Invocation invocation,
           const std::function<void(const server::Invocation&)>& serve) const;

 private:
  server::Binding binding_;
  // Lets Kubernetes wait for each server in a rolling restart. Off, since it opens a TCP port that
  // systemd has no use for. There is no gain to measure. See journal/kubernetes.md.
  std::string probes_;
};

}  // namespace tidelock::cli
