// Who has held a name, from the changes that the cluster still has. It needs no trail.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/engine.h"
#include "trail/query.h"

namespace tidelock::trail {

struct RecentQuery {
  std::string name;
  std::optional<Token> token;  // Only this lease.
  std::size_t last = 10;
  Instant deadline = kNever;  // It fails as not executed if it has not read all changes by then.
};

struct RecentTenures {
  std::vector<Tenure> tenures;  // Oldest first.
  bool is_complete = false;     // No holder that was asked for can be missing.
};

// The last holders. It blocks, and closes `engine` when it is done.
[[nodiscard]] Result<RecentTenures> recent_tenures(const std::shared_ptr<api::Engine>& engine,
                                                   const RecentQuery& query);

}  // namespace tidelock::trail
