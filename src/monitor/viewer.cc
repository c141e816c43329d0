#include "monitor/viewer.h"

#include <absl/cleanup/cleanup.h>

#include "api/calls.h"
#include "trail/recent.h"

namespace tidelock::monitor {
namespace {

constexpr Duration kSearchTimeout = 1s;
constexpr std::size_t kMaxPages = 2 * kMaxFound;  // A page may be empty without being the last.

bool is_in_force(nopaxos::Credential credential, const leases::Principal& principal) {
  if (leases::is_suspended(credential)) return false;
  return credential == principal.credential ||
         (credential == principal.previous && principal.grace > 0ms);
}

std::vector<std::string> readable_by(const leases::Policy& policy) {
  std::vector<std::string> all;
  all.reserve(policy.permits.size());
  for (const leases::Permit& permit : policy.permits) all.push_back(permit.prefix);
  std::ranges::sort(all);
  std::vector<std::string> widest;
  for (std::string& prefix : all) {
    if (widest.empty() || !prefix.starts_with(widest.back())) widest.push_back(std::move(prefix));
  }
  return widest;
}

// The parts of `prefix` that are the viewer's. If none is, all of it: the cluster will say why not.
std::vector<std::string> narrow(const std::string& prefix, const Viewer& viewer) {
  std::vector<std::string> parts = viewer.readable;
  std::erase_if(parts, [&](const std::string& part) { return !part.starts_with(prefix); });
  return parts.empty() ? std::vector{prefix} : parts;
}

Result<Found> list(api::Engine& engine, const std::vector<std::string>& prefixes,
                   Instant deadline) {
  Found found;
  std::size_t pages = 0;
  for (const std::string& prefix : prefixes) {
    for (std::optional<std::string> after = ""; after && !found.more;) {
      if (pages > 0 && net::now() >= deadline) return Found{std::move(found.names), true};
      Result<Page> page = api::list(engine, {prefix, *after}).wait();
      if (!page) return page.failure();
      found.names.insert(found.names.end(), page->names.begin(), page->names.end());
      found.more = found.names.size() > kMaxFound || ++pages == kMaxPages;
      after = page->after;
    }
  }
  found.names.resize(std::min(found.names.size(), kMaxFound));
  return found;
}

std::shared_ptr<api::Engine> engine_for(const Viewer& viewer, const Sighting& sighting) {
  return std::make_shared<api::Engine>(sighting.config,
                                       client::Settings{kSearchTimeout, kSearchTimeout},
                                       sighting.keyring.issue_for_reading(viewer.credential));
}

}  // namespace

std::optional<Viewer> identify(std::string_view pass, const Sighting& sighting, WallTime now) {
  seal::RoleKeys keyring = sighting.keyring;
  std::erase_if(keyring.keys, [&](const seal::KeyShare& key) {
    return key.epoch < sighting.retired_below ||
           (sighting.key_refused && key.epoch <= keyring.current);
  });
  const std::optional<Bearer> bearer = verify(pass, keyring, now);
  if (!bearer) return std::nullopt;
  const auto [credential, scope] = std::pair(bearer->credential, bearer->pass.scope);
  if (credential == leases::kOperator) return Viewer{"operator", credential, scope, {""}};
  for (const leases::Principal& principal : sighting.principals) {
    if (!is_in_force(credential, principal)) continue;
    return Viewer{principal.name, credential, scope, readable_by(principal.policy)};
  }
  return std::nullopt;
}

Result<Found> search(const std::string& prefix, const Viewer& viewer, const Sighting& sighting,
                     Instant deadline) {
  const std::shared_ptr engine = engine_for(viewer, sighting);
  const absl::Cleanup closer = [&] { engine->close(); };

  Result<Found> found = list(*engine, narrow(prefix, viewer), deadline);
  if (!found) return found;
  for (std::size_t done = 0; done < found->names.size(); ++done) {
    NameInfo& info = found->names[done];
    // A list shows only the oldest holder.
    if (info.holders.size() == info.holder_count && info.waiter_count == 0) continue;
    if (done > 0 && net::now() >= deadline) {
      found->names.resize(done);
      found->more = true;
      break;
    }
    Result<NameInfo> whole = api::inspect(*engine, {{info.name}}).wait();
    if (!whole) return whole.failure();
    info = std::move(whole).value();
  }
  return found;
}

Result<std::vector<trail::Tenure>> holders_of(const std::string& name, const Viewer& viewer,
                                              const Sighting& sighting, Instant deadline) {
  Result<trail::RecentTenures> recent =
      trail::recent_tenures(engine_for(viewer, sighting), {.name = name, .deadline = deadline});
  if (!recent) return recent.failure();
  return std::move(recent->tenures);
}

}  // namespace tidelock::monitor
