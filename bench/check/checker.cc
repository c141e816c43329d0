#include "bench/check/checker.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <numeric>
#include <thread>

#include "bench/check/rules.h"

namespace tidelock::bench {
namespace {

// The operations, grouped by name.
class Index {
 public:
  Index(const History& history, NameId names) : starts_(std::size_t{names} + 1) {
    const auto for_all = [&](auto use) {
      for (const auto part : history) {
        std::ranges::for_each(part, use);
      }
    };
    for_all([&](const Operation& operation) { ++starts_.at(operation.name); });
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    operations_.resize(starts_.back());
    for_all([&](const Operation& each) { operations_[--starts_[each.name]] = &each; });
  }

  [[nodiscard]] std::span<const Operation*> of(NameId name) {
    return std::span(operations_).subspan(starts_[name], starts_[name + 1] - starts_[name]);
  }

 private:
  std::vector<std::size_t> starts_;
  std::vector<const Operation*> operations_;
};

void check_name(std::span<const Operation*> operations, Clocks clocks, Findings& findings) {
  std::ranges::sort(operations, {}, &Operation::sent);
  const Story story(operations, clocks);
  check_beliefs(story, findings);
  check_lifetimes(story, findings);
  check_sightings(story, findings);
  check_line(story, findings);
  check_reentry(story, findings);
  count_lost_leases(story, findings);
  measure_successions(story, findings);
}

Findings check_tokens(const History& history, Clocks clocks) {
  std::vector<std::pair<Token, const Operation*>> grants;
  for (const auto part : history) {
    for (const Operation& each : part) {
      if (each.outcome == Outcome::kGranted) grants.emplace_back(each.token, &each);
    }
  }
  std::ranges::sort(grants);

  Findings findings;
  const Operation* previous = nullptr;
  const Operation* last_asked = nullptr;  // Among those with a lower token.
  for (const auto& [token, grant] : grants) {
    if (previous && previous->token == token) {
      findings.add({Breach::kTokenReused, grant, previous});
    } else if (last_asked && clocks.before(grant->answered, last_asked->sent)) {
      findings.add({Breach::kTokenOutOfOrder, last_asked, grant});
    }
    if (!last_asked || grant->sent > last_asked->sent) last_asked = grant;
    previous = grant;
  }
  return findings;
}

}  // namespace

void Findings::add(const Violation& violation) {
  ++counts[static_cast<std::size_t>(violation.breach)];
  if (examples.size() < kMaxExamples) examples.push_back(violation);
}

void Findings::add(const Findings& more) {
  std::ranges::transform(counts, more.counts, counts.begin(), std::plus());
  examples.insert(examples.end(), more.examples.begin(), more.examples.end());
  examples.resize(std::min(examples.size(), kMaxExamples));
  live_leases_lost += more.live_leases_lost;
  handovers.insert(handovers.end(), more.handovers.begin(), more.handovers.end());
  expiries.insert(expiries.end(), more.expiries.begin(), more.expiries.end());
}

std::uint64_t Findings::violations() const { return std::reduce(counts.begin(), counts.end()); }

Findings check_history(const History& history, NameId names, Clocks clocks) {
  constexpr NameId kNamesAtATime = 64;
  constexpr unsigned kMaxThreads = 8;

  std::vector<std::future<Findings>> shares;
  auto tokens = std::async(std::launch::async, check_tokens, history, clocks);
  Index index(history, names);
  std::atomic<NameId> next = 0;
  const auto check_names = [&] {
    Findings findings;
    for (NameId first = 0; (first = next.fetch_add(kNamesAtATime)) < names;) {
      for (NameId name = first; name < std::min(first + kNamesAtATime, names); ++name) {
        if (!index.of(name).empty()) check_name(index.of(name), clocks, findings);
      }
    }
    return findings;
  };
  while (shares.size() < std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreads)) {
    shares.push_back(std::async(std::launch::async, check_names));
  }

  Findings findings = tokens.get();
  for (auto& share : shares) findings.add(share.get());
  return findings;
}

}  // namespace tidelock::bench
