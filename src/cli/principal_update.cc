#include "cli/principal_update.h"

#include <fmt/format.h>

#include <optional>

#include "leases/operations/principal_version.h"

namespace tidelock::cli {

Result<leases::Principal> update_principal(
    api::Administrator& admin, const leases::Principal& read,
    const std::function<Result<leases::Principal>(const leases::Principal&)>& swap,
    const decltype(leases::Administer::change)& kind) {
  constexpr int kMaxTries = 100;  // Each one that fails has lost to another command.
  leases::Principal seen = read;
  for (int tries = 1;; ++tries) {
    Result<leases::Principal> changed = swap(seen);
    if (changed || changed.failure().code != Failure::Code::kInvalid) return changed;
    auto found = admin.find(seen.name);
    if (!found || tries == kMaxTries) return changed;
    const std::optional<leases::Principal>& now = found.value();
    if (!now || version_of(*now, kind) == version_of(seen, kind)) return changed;
    if (now->first != seen.first) {
      return Failure{Failure::Code::kInvalid,
                     fmt::format("{} was revoked and added again while this command ran; nothing "
                                 "was changed",
                                 seen.name)};
    }
    seen = *now;
  }
}

}  // namespace tidelock::cli
