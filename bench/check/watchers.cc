#include "bench/check/watchers.h"

#include <algorithm>

#include "bench/history/parallel.h"

namespace tidelock::bench {
namespace {

// A grant or a release of a watched name, and what one population heard of it.
struct Watched {
  const Operation& operation;
  const Hearing::Lease* lease;
  Hearing::Telling told;
  std::size_t topic;
};

// Gives `use` a Digest of the shelf and each of its changes, and then gives `fold` that Digest.
template <class Digest>
void digest_changes(const Archive& archive, const Hearing& hearing, const Digest& empty, auto use,
                    auto fold) {
  const auto digest_shelf = [&](Shelf shelf) {
    Digest digest = empty;
    archive.visit<Operation>(shelf, [&](const Operation& operation) {
      const bool grants = operation.outcome == Outcome::kGranted;
      if (!grants && operation.outcome != Outcome::kReleased) return;
      if (operation.name < hearing.first || operation.name >= hearing.end) return;
      if (operation.sent < hearing.since) return;
      const std::size_t topic = hearing.topic_of(operation.name);
      if (const auto found = hearing.leases.find(operation.token); found != hearing.leases.end()) {
        const Hearing::Lease& lease = found->second;
        use(digest, Watched{operation, &lease, grants ? lease.granted : lease.ended, topic});
      } else if (grants) {  // A release may be of a waiter, and not of a lease.
        use(digest, Watched{operation, nullptr, {}, topic});
      }
    });
    return digest;
  };
  digest_shelves(archive.shelves(Shelf::Section::kNames), Folding::kInAnyOrder, digest_shelf, fold);
}

// For each topic, a time before which some watcher has certainly passed every answered change.
std::vector<Instant> horizons_of(const Archive& archive, const Hearing& hearing) {
  std::vector<Instant> all;
  all.reserve(hearing.caught_up.size());
  for (const bool caught_up : hearing.caught_up) all.push_back(caught_up ? kNever : hearing.since);
  const auto use = [](std::vector<Instant>& horizons, const Watched& change) {
    if (change.told.last_at == kNever) return;
    horizons[change.topic] = std::max(horizons[change.topic], change.operation.sent);
  };
  const auto fold = [&](const std::vector<Instant>& horizons) {
    std::ranges::transform(all, horizons, all.begin(), std::ranges::max);
  };
  digest_changes(archive, hearing, std::vector(all), use, fold);
  return all;
}

// Returns whether every watcher was told.
bool check_told(const Watched& change, Instant horizon, Findings& findings) {
  const Operation& operation = change.operation;
  if (change.told.last_at == kNever) {
    if (operation.answered < horizon) {
      findings.add({Breach::kMissedChange, &operation});
      return false;
    }
  } else {
    const bool shows_value =
        operation.outcome == Outcome::kGranted && operation.kind != Kind::kConfirm;
    if (change.lease->name != operation.name || change.told.last_at < operation.sent ||
        (shows_value && change.lease->value != operation.value)) {
      findings.add({Breach::kWrongChange, &operation});
    }
  }
  findings.changes_untold += change.told.to_all ? 0 : 1;
  return change.told.to_all;
}

std::vector<Duration> check_population(const Archive& archive, const Hearing& hearing,
                                       Instant start, Findings& findings) {
  struct Found {
    Findings findings;
    std::vector<Duration> lags;
  };
  findings.counts[static_cast<std::size_t>(Breach::kWrongChange)] += hearing.wrong;
  const std::vector<Instant> horizons = horizons_of(archive, hearing);
  const auto use = [&](Found& found, const Watched& change) {
    const Instant answered = change.operation.answered;
    if (check_told(change, horizons[change.topic], found.findings) && answered >= start) {
      found.lags.push_back(std::max(change.told.last_at - answered, 0ns));
    }
  };
  std::vector<Duration> lags;
  digest_changes(archive, hearing, Found{}, use, [&](const Found& found) {
    findings.add(found.findings);
    lags.insert(lags.end(), found.lags.begin(), found.lags.end());
  });
  return lags;
}

}  // namespace

std::vector<std::vector<Duration>> check_watchers(const Archive& archive,
                                                  std::span<const Hearing> hearings, Instant start,
                                                  Findings& findings) {
  std::vector<std::vector<Duration>> lags;
  for (const Hearing& hearing : hearings) {
    lags.push_back(check_population(archive, hearing, start, findings));
  }
  return lags;
}

}  // namespace tidelock::bench
