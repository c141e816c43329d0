// The flags that give a principal its rights and quotas.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/flags.h"
#include "cli/output.h"
#include "leases/operations/operations.h"

namespace tidelock::cli {

class PolicyFlags {
 public:
  // The help shows `defaults`, unless that is null.
  void declare(CLI::App& app, const leases::Quota* defaults);

  // It adds the rights that were given, and sets the quotas that were.
  [[nodiscard]] leases::Administer::Edit edit() const;

 private:
  std::map<leases::Right, std::vector<std::string>> prefixes_;
  std::map<std::string, std::optional<std::uint32_t>> counts_;  // By flag.
  std::map<std::string, Millis> times_;                         // By flag; kNotGiven if so.
};

void add_quota(Json& fields, const leases::Quota& quota);

}  // namespace tidelock::cli
