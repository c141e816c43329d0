#include "leases/admission/record_validation.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/overloaded.h"

namespace tidelock::leases {
namespace {

// The first key after the longest one is a byte longer.
constexpr std::size_t kMaxBound = kMaxRecordKey + 1;

Problem in_size(std::string_view what, std::size_t size, std::size_t most) {
  if (size <= most) return {};
  return fmt::format("the {} is {} bytes long; at most {} are allowed", what, size, most);
}

Problem in_key(ByteView key) {
  if (key.empty()) return fmt::format("the key is empty; use 1 to {} bytes", kMaxRecordKey);
  return in_size("key", key.size(), kMaxRecordKey);
}

Problem in_keys(const RecordRead::Keys& keys) {
  if (!keys.prefix) return in_key(keys.from);
  if (*keys.prefix > keys.from.size()) return "the prefix is longer than its key";
  return in_size("start of the range", keys.from.size(), kMaxBound);
}

Problem in_quota(const SpaceQuota& quota) {
  if (quota.rate == 0) return "the rate is zero; it must be at least 1 a second";
  if (quota.bytes >= kLeastSpaceBytes && quota.bytes <= kMostSpaceBytes) return {};
  return fmt::format("the quota is {} bytes; it must be from {} to {}", quota.bytes,
                     kLeastSpaceBytes, kMostSpaceBytes);
}

Problem in_part(std::size_t parts, ByteView part) {
  if (parts <= kMaxCommitParts) return in_size("part", part.size(), kMaxCommitPart);
  return fmt::format("the commit has {} parts; at most {} are allowed", parts, kMaxCommitParts);
}

Problem in_change(const Commit::Change& change) {
  const auto* put = std::get_if<Commit::Put>(&change);
  if (put == nullptr) return find_problem_in(std::get<Commit::Delete>(change).keys);
  if (Problem problem = in_key(put->key)) return problem;
  return in_size("value", put->value.size(), kMaxRecordValue);
}

bool changes_a_key_twice(const std::vector<Commit::Change>& changes) {
  if (changes.size() < 2) return false;
  std::vector<ByteView> keys;
  for (const Commit::Change& change : changes) {
    if (const auto* put = std::get_if<Commit::Put>(&change)) keys.emplace_back(put->key);
  }
  std::ranges::sort(keys);
  return std::ranges::adjacent_find(keys) != keys.end() ||
         std::ranges::any_of(changes, [&](const Commit::Change& change) {
           const auto* erase = std::get_if<Commit::Delete>(&change);
           if (erase == nullptr) return false;
           const auto first = std::ranges::lower_bound(keys, ByteView(erase->keys.from));
           return first != keys.end() && erase->keys.contains(*first);
         });
}

}  // namespace

Problem find_problem_in_space(ByteView name) {
  if (name.size() <= kMaxSpaceName && is_valid_name(name)) return {};
  return fmt::format("a space's name is 1 to {} bytes of printable ASCII without spaces",
                     kMaxSpaceName);
}

Problem find_problem_in(const RecordWrite& write) {
  if (Problem problem = find_problem_in_space(write.space)) return problem;
  const Overloaded cases{
      [](const RecordWrite::Finish& finish) { return in_part(finish.parts, finish.rest); },
      [](const RecordWrite::Stage& stage) { return in_part(stage.index + 1, stage.part); },
      [](const RecordWrite::Add& add) { return in_quota(add.quota); },
      [](const RecordWrite::Set& set) {
        return in_quota({set.bytes.value_or(kLeastSpaceBytes), set.rate.value_or(1)});
      },
      [](const RecordWrite::GrantAnchor& grant) { return find_problem_in(grant); },
      [](const RecordWrite::RenewAnchors& renew) -> Problem {
        if (!renew.ids.empty() && renew.ids.size() <= kMaxAnchorsRenewed) return {};
        return fmt::format("the renewal has {} ids; it must have 1 to {}", renew.ids.size(),
                           kMaxAnchorsRenewed);
      },
      [](const auto&) { return Problem{}; },
  };
  return std::visit(cases, write.step);
}

Problem find_problem_in(const RecordWrite::GrantAnchor& grant) {
  if (grant.id == AnchorId{}) return "the lease's id is zero, which stands for no lease";
  if (grant.ttl > 0ms && grant.ttl <= kLongestAnchorTtl) return {};
  return fmt::format("the TTL is {} ms; it must be from 1 ms to 366 days", grant.ttl.count());
}

Problem find_problem_in(const RecordRead& read) {
  const Overloaded cases{
      [&](const RecordRead::Describe& describe) {
        return in_size("space's name", std::max(read.space.size(), describe.after.size()),
                       kMaxSpaceName);
      },
      [&](const RecordRead::ListAnchors&) { return find_problem_in_space(read.space); },
      [&](const auto& query) {
        const Problem problem = find_problem_in_space(read.space);
        return problem ? problem : in_keys(query.keys);
      },
  };
  return std::visit(cases, read.query);
}

Problem find_problem_in(const KeyRange& keys) {
  if (!keys.end) return in_key(keys.from);
  if (!keys.end->empty() && *keys.end < keys.from) return "the range ends before it begins";
  return in_size("start or end of the range", std::max(keys.from.size(), keys.end->size()),
                 kMaxBound);
}

Problem find_problem_in(const Commit& commit, std::size_t encoded_size) {
  if (std::max(commit.guards.size(), commit.changes.size()) > kMaxCommitRecords) {
    return fmt::format("the commit has {} guards and {} changes; at most {} of each are allowed",
                       commit.guards.size(), commit.changes.size(), kMaxCommitRecords);
  }
  std::size_t guarded = 0;
  for (const Commit::Guard& guard : commit.guards) {
    if (Problem problem = find_problem_in(guard.keys)) return problem;
    guarded += guard.count;
  }
  if (guarded > kMaxCommitRecords) {
    return fmt::format("the commit guards {} records; at most {} are allowed", guarded,
                       kMaxCommitRecords);
  }
  for (const Commit::Change& change : commit.changes) {
    if (Problem problem = in_change(change)) return problem;
  }
  if (Problem problem = in_size("commit", encoded_size, kMaxCommitBytes)) return problem;
  if (!changes_a_key_twice(commit.changes)) return {};
  return "the commit puts a key that it also puts or deletes elsewhere; change each key once";
}

}  // namespace tidelock::leases
