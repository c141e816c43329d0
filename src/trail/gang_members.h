// Who held a gang's member. A large gang can pass on faster than its members follow, and a member's
// own changes then skip holders. The gang's lease has them all, so that decides.
#pragma once

#include <map>
#include <string>

#include "trail/query.h"

namespace tidelock::trail {

// Gives `member` a tenure for each holder of its gangs' leases, whose histories are in `leases`.
// A holder that never had a token of the member has its lease's, as `gang_token`.
[[nodiscard]] NameHistory with_gangs_holders(const NameHistory& member,
                                             const std::map<std::string, NameHistory>& leases);

}  // namespace tidelock::trail
