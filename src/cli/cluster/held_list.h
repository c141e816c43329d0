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
  // `kind` is one of those that text() names.
  void add(const char* kind, const std::vector<std::string>& items) {
    for (const std::string& item : items) json_[kind].push_back(item);
  }

  [[nodiscard]] const Json& json() const { return json_; }
  [[nodiscard]] std::string text() const;  // Empty if nothing is held.

 private:
  Json json_;
};

}  // namespace tidelock::cli
