#include "bench/check/watchers.h"

#include <algorithm>

#include "bench/history/parallel.h"

namespace tidelock::bench {
namespace {

std::optional<Duration> check_told(const Operation& operation, const Hearing& hearing,
                                   Findings& findings) {
  const bool grants = operation.outcome == Outcome::kGranted;
  const auto found = hearing.leases.find(operation.token);
  if (found == hearing.leases.end()) {  // A release may be of a waiter, and not of a lease.
    if (grants) findings.add({Breach::kMissedChange, &operation});
    return std::nullopt;
  }
  const Hearing::Lease& lease = found->second;
  const Instant told = grants ? lease.granted : lease.ended;
  const bool shows_value = grants && operation.kind != Kind::kConfirm;
  if (told == kNever) {
    findings.add({Breach::kMissedChange, &operation});
    return std::nullopt;
  }
  if (lease.name != operation.name || told < operation.sent ||
      (shows_value && lease.value != operation.value)) {
    findings.add({Breach::kWrongChange, &operation});
  }
  return std::max(told - operation.answered, 0ns);
}

}  // namespace

std::vector<std::vector<Duration>> check_watchers(const Archive& archive,
                                                  std::span<const Hearing> hearings, Instant start,
                                                  Findings& findings) {
  using Lags = std::vector<std::vector<Duration>>;
  Lags all(hearings.size());
  if (hearings.empty()) return all;
  for (const Hearing& hearing : hearings) {
    findings.counts[static_cast<std::size_t>(Breach::kWrongChange)] += hearing.wrong;
  }
  const auto check_shelf = [&](Shelf shelf) {
    std::pair<Findings, Lags> found({}, Lags(hearings.size()));
    archive.visit<Operation>(shelf, [&](const Operation& operation) {
      if (operation.outcome != Outcome::kGranted && operation.outcome != Outcome::kReleased) return;
      for (std::size_t i = 0; i < hearings.size(); ++i) {
        if (operation.name < hearings[i].first || operation.name >= hearings[i].end) continue;
        if (operation.sent < hearings[i].since) continue;
        const std::optional lag = check_told(operation, hearings[i], found.first);
        if (lag && operation.answered >= start) found.second[i].push_back(*lag);
      }
    });
    return found;
  };
  const auto fold = [&](const std::pair<Findings, Lags>& found) {
    findings.add(found.first);
    for (std::size_t i = 0; i < all.size(); ++i) {
      all[i].insert(all[i].end(), found.second[i].begin(), found.second[i].end());
    }
  };
  digest_shelves(archive.shelves(Shelf::Section::kNames), Folding::kInAnyOrder, check_shelf, fold);
  return all;
}

}  // namespace tidelock::bench
