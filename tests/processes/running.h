// Real servers on loopback, and the real command line.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <thread>

#include "admin/local/local_cluster.h"
#include "net/clock.h"
#include "processes/no_failover.h"
#include "support/shell.h"
#include "support/temp_folder.h"
#include "tidelock/client.h"

namespace tidelock::server {

using nopaxos::Reason;
using support::Shell;
using testing::HasSubstr;

inline bool eventually(const std::function<bool()>& holds) {
  for (const Instant limit = net::now() + 60s; net::now() < limit;) {
    if (holds()) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

struct Ran {
  int exit = 0;
  std::string output;  // With its errors.
};

class Running : public testing::Test {
 protected:
  Running() {
    config.layout.segment_bytes = 256 << 10;
    config.layout.max_segments = 4096;
    config.frontend_threads = 3;
  }

  // Starts the cluster that `config` describes.
  ClusterStatus start() {
    cluster.emplace(file, config, LocalCluster::Options{servers_program, true});
    client.emplace(ClientOptions{.config_file = file, .retry_for = 60s});
    if (NoFailover::kShipped) {  // It prints the failovers that no test causes on purpose.
      using enum Reason;
      no_failover.emplace(
          *cluster, std::initializer_list{kFailover, kSequencerExited, kLeaderExited, kStartup});
    }
    return await_health();
  }

  // The same, and from then on the test fails if a view or a session begins for another reason.
  ClusterStatus start_without_failovers(std::initializer_list<Reason> planned = {}) {
    config.protocol.failure_timeout = NoFailover::kFailureTimeout;
    const ClusterStatus status = start();
    no_failover.emplace(*cluster, planned);
    return status;
  }

  ClusterStatus await_health() { return cluster->await(&ClusterStatus::healthy, 60s); }

  // Whether a write goes through, and a read sees it.
  bool works() {
    const std::string name = fmt::format("lease/{}", ++leases);
    auto lease = client->acquire(name, {.ttl = 10min}).wait();
    return lease && client->get(name).wait()->holder_count == 1;
  }

  [[nodiscard]] Ran tidelock(const std::string& arguments) const {
    Shell shell(fmt::format("TIDELOCK_CONFIG='{}' '{}' {} 2>&1", file.string(), TIDELOCK_PROGRAM,
                            arguments));
    std::string output = shell.rest();
    return {shell.exit_code(), std::move(output)};
  }

  // As after `restore`, or a first start without a founder.
  void write_client_key(const config::Path& config_file) const {
    EXPECT_THAT(
        tidelock(fmt::format("write-principal-key default {} --timeout 60s --config {}",
                             config::load(config_file).client_key.string(), config_file.string()))
            .output,
        HasSubstr("name=default"));
  }

  config::Path servers_program = TIDELOCK_PROGRAM;
  support::TempFolder folder;
  const config::Path file = folder.path() / "tidelock.toml";
  config::Config config = LocalCluster::scratch_config(folder.path());
  std::optional<LocalCluster> cluster;
  std::optional<Client> client;
  std::optional<NoFailover> no_failover;
  int leases = 0;
};

MATCHER_P2(Exits, code, words, "") {
  *result_listener << "it exits " << arg.exit << " and says: " << arg.output;
  return arg.exit == code && arg.output.find(words) != std::string::npos;
}

}  // namespace tidelock::server
