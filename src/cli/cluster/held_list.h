#pragma once

#include <span>
#include <string>
#include <vector>

#include "cli/output.h"
#include "leases/tails/tail.h"

namespace tidelock::cli {

// What `accept-loss` tells the operator of its holds, and of how to end each.
class HeldList {
 public:
  HeldList(std::span<const leases::Tail> tails, const leases::Holds& holds);
  // `kind` is "removed", "added" or "leaving".
  void add_servers(const char* kind, const std::vector<std::string>& servers) {
    for (const std::string& server : servers) json_[kind].push_back(server);
  }
  void add_commits(const std::string& file) { json_["commits"] = {file}; }

  [[nodiscard]] const Json& json() const { return json_; }
  [[nodiscard]] std::string text() const;  // Empty if nothing is held.

 private:
  Json json_;
};

}  // namespace tidelock::cli
