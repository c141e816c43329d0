// Maintenance and overload must not make the group fail over.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <iostream>
#include <regex>
#include <set>

#include "admin/local/local_cluster.h"

namespace tidelock::server {

// Fails the test if, while it exists, a view or a session begins for a reason that is not
// `planned`. It reads the replicas' logs, since their counters do not outlive a restart.
class NoFailover {
 public:
  // A busy machine stops a process for longer than the shipped timeout, and a failover is then
  // right. So a test's second run, at that timeout, only prints the unplanned changes.
  static inline const bool kShipped = std::getenv("SHIPPED_TIMEOUT") != nullptr;
  static inline const Duration kFailureTimeout =
      kShipped ? nopaxos::Settings().failure_timeout : 1s;

  explicit NoFailover(LocalCluster& cluster, std::initializer_list<nopaxos::Reason> planned = {}) {
    EXPECT_GE(cluster.config().protocol.failure_timeout, kFailureTimeout);
    for (const nopaxos::Reason reason : planned) planned_.emplace(name(reason));
    const ClusterStatus status = cluster.await(&ClusterStatus::answers_requests, 60s);
    const nopaxos::ReplicaStatus& leader = status.replicas[*status.leader()]->status;
    last_before_ = {{"view", leader.hard_state.promised.number.value},
                    {"session", leader.session.number.value}};
    for (std::size_t index = 0; index < status.replicas.size(); ++index) {
      logs_.push_back(cluster.log_file(replica_member(index)));
    }
  }
  NoFailover(const NoFailover&) = delete;

  ~NoFailover() {
    const std::regex change(R"re("(view|session) changed" \1=(\d+) .*reason=(\w+))re");
    int changes = 0;
    for (const config::Path& log : logs_) {
      std::ifstream lines(log);
      for (std::string line; std::getline(lines, line);) {
        std::smatch match;
        if (!std::regex_search(line, match, change)) continue;
        ++changes;
        const bool earlier = std::stoull(match[2]) <= last_before_.at(match[1]);
        if (earlier || planned_.contains(match[3])) continue;
        std::cout << "unplanned: " << line << '\n';
        EXPECT_TRUE(kShipped) << "a view or a session began";
      }
    }
    EXPECT_GT(changes, 0) << "the logs do not even show the first view";
  }

 private:
  std::set<std::string> planned_;
  std::map<std::string, std::uint64_t> last_before_;
  std::vector<config::Path> logs_;
};

}  // namespace tidelock::server
