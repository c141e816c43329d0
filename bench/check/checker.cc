#include "bench/check/checker.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <tuple>

#include "bench/check/rules.h"
#include "bench/history/parallel.h"

namespace tidelock::bench {
namespace {

void check_name(std::span<const Operation* const> operations, Clocks clocks,
                const ProgressClock& progress, Findings& findings) {
  const Story story(operations, clocks);
  check_validities(story, findings);
  check_lifetimes(story, findings);
  check_expiry(story, progress, findings);
  check_sightings(story, findings);
  check_wait_queue(story, findings);
  check_reentry(story, findings);
  count_lost_leases(story, progress, findings);
  measure_successions(story, findings);
}

void check_names(std::span<const Operation> shelf, Clocks clocks, const ProgressClock& progress,
                 Findings& findings) {
  std::vector<std::tuple<NameId, Instant, const Operation*>> order;
  order.reserve(shelf.size());
  for (const Operation& each : shelf) order.emplace_back(each.name, each.sent, &each);
  std::ranges::sort(order);

  std::vector<const Operation*> of_one_name;
  for (const auto& [name, sent, operation] : order) {
    if (!of_one_name.empty() && of_one_name.front()->name != name) {
      check_name(of_one_name, clocks, progress, findings);
      of_one_name.clear();
    }
    of_one_name.push_back(operation);
  }
  check_name(of_one_name, clocks, progress, findings);
  findings.records += shelf.size();
}

Findings check_tokens(const Archive& archive, Clocks clocks) {
  Findings findings;
  std::optional<Operation> previous;
  Operation last_asked;  // Among those with a lower token.
  const auto sorted = [&](Shelf shelf) {
    std::vector grants = archive.read<Operation>(shelf);
    std::ranges::sort(grants, {}, &Operation::token);
    return grants;
  };
  const auto compare = [&](const std::vector<Operation>& grants) {
    for (const Operation& grant : grants) {
      if (previous && previous->token == grant.token) {
        findings.add({Breach::kTokenReused, &grant, &*previous});
      } else if (clocks.before(grant.answered, last_asked.sent)) {
        findings.add({Breach::kTokenOutOfOrder, &last_asked, &grant});
      }
      if (grant.sent > last_asked.sent) last_asked = grant;
      previous = grant;
    }
  };
  digest_shelves(archive.shelves(Shelf::Section::kGrants), Folding::kInOrder, sorted, compare);
  return findings;
}

}  // namespace

void Findings::add(const Violation& violation) {
  ++counts[static_cast<std::size_t>(violation.breach)];
  if (examples.size() == kMaxExamples) return;
  examples.push_back({violation.breach, {*violation.operation}});
  if (violation.contradicts) examples.back().operations.push_back(*violation.contradicts);
}

void Findings::add(const Findings& more) {
  std::ranges::transform(counts, more.counts, counts.begin(), std::plus());
  examples.insert(examples.end(), more.examples.begin(), more.examples.end());
  examples.resize(std::min(examples.size(), kMaxExamples));
  records += more.records;
  live_leases_lost += more.live_leases_lost;
  changes_untold += more.changes_untold;
  known_late_expiries += more.known_late_expiries;
  losses.insert(losses.end(), more.losses.begin(), more.losses.end());
  losses.resize(std::min(losses.size(), kMaxExamples));
  handovers.insert(handovers.end(), more.handovers.begin(), more.handovers.end());
  expiries.insert(expiries.end(), more.expiries.begin(), more.expiries.end());
}

std::uint64_t Findings::violations() const { return std::reduce(counts.begin(), counts.end()); }

Findings check_history(const Archive& archive, Clocks clocks,
                       const ProgressClock::ProxiesDown& proxies_down) {
  Findings findings = check_tokens(archive, clocks);
  const ProgressClock progress(archive, proxies_down);
  const auto check_shelf = [&](Shelf shelf) {
    Findings found;
    check_names(archive.read<Operation>(shelf), clocks, progress, found);
    return found;
  };
  digest_shelves(archive.shelves(Shelf::Section::kNames), Folding::kInAnyOrder, check_shelf,
                 [&](const Findings& found) { findings.add(found); });
  return findings;
}

}  // namespace tidelock::bench
