#include "etcd/guards.h"

#include <algorithm>

#include "wire/codec.h"

namespace tidelock::etcd {
namespace {

using Guard = leases::Commit::Guard;

Bytes end_of(const KeyRange& keys) { return keys.end.value_or(keys.from + '\0'); }

// It holds only if both do. Its count stops once it is too high for any commit.
Guard cover(const KeyRange& first, const KeyRange& second, const Mirror& mirror) {
  const auto [earlier, later] = std::minmax({end_of(first), end_of(second)});
  Guard both{{first.from, earlier.empty() ? earlier : later}, 0, mirror.revision()};
  mirror.index().scan(both.keys.from, both.revision, [&](const leases::RecordKey& key) {
    return both.keys.contains(key.text()) && ++both.count <= leases::kMaxCommitRecords;
  });
  return both;
}

// Those that have at most `gap` other records between them.
void join_neighbours(std::vector<Guard>& guards, std::size_t gap, const Mirror& mirror) {
  std::ranges::sort(guards, {}, [](const Guard& guard) { return ByteView(guard.keys.from); });
  for (Guard& next : std::exchange(guards, {})) {
    if (!guards.empty()) {
      Guard both = cover(guards.back().keys, next.keys, mirror);
      if (both.count <= guards.back().count + next.count + gap) {
        guards.back() = std::move(both);
        continue;
      }
    }
    guards.push_back(std::move(next));
  }
}

}  // namespace

void make_guards_fit(leases::Commit& plan, const Mirror& mirror) {
  if (plan.guards.size() > leases::kMaxCommitRecords) return;
  for (std::size_t gap = 0; gap < leases::kMaxCommitRecords; gap = 2 * gap + 1) {
    if (plan.guards.size() < 2 || wire::encode(plan).size() <= leases::kMaxCommitBytes) return;
    join_neighbours(plan.guards, gap, mirror);
  }
}

}  // namespace tidelock::etcd
