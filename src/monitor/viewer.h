// Who is looking, and which leases they may see.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "monitor/lookout.h"
#include "trail/query.h"

namespace tidelock::monitor {

struct Viewer {
  std::string name;
  nopaxos::Credential credential;
  Pass::Scope scope = Pass::Scope::kEverything;
  std::vector<std::string> readable;  // Prefixes, in order, of which none begins with another.

  // Only an operator is told the names and addresses of other principals and their hosts.
  [[nodiscard]] bool is_operator() const { return credential == leases::kOperator; }
};

// Nothing unless `pass` is good, and the key that signed it was in force when the cluster last
// answered, and it has not served others for long since. The cluster key's passes need no answer,
// so they work in any outage.
[[nodiscard]] std::optional<Viewer> identify(std::string_view pass, const Sighting& sighting,
                                             WallTime now);

inline constexpr std::size_t kMaxFound = 50;

struct Found {
  std::vector<NameInfo> names;
  bool more = false;
};

// The first names that begin with `prefix` and that the viewer may read. It asks in the viewer's
// own name, so it is the cluster that enforces their rights and their rate. It blocks. If it
// is not done at `deadline`, it gives the names that it has, and says that there are more.
[[nodiscard]] Result<Found> search(const std::string& prefix, const Viewer& viewer,
                                   const Sighting& sighting, Instant deadline);

// What `tidelock why` shows, asked in the same way.
[[nodiscard]] Result<std::vector<trail::Tenure>> holders_of(const std::string& name,
                                                            const Viewer& viewer,
                                                            const Sighting& sighting,
                                                            Instant deadline);

}  // namespace tidelock::monitor
