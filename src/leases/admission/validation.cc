#include "leases/admission/validation.h"

#include <fmt/core.h>

#include <algorithm>
#include <initializer_list>

#include "base/overloaded.h"
#include "base/short_bytes.h"
#include "leases/admission/gang_names.h"
#include "leases/admission/record_validation.h"
#include "leases/operations/relay.h"
#include "leases/streams/streams.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

// The most that a Write, an idempotency key and a condition's token add to an operation.
constexpr std::size_t kRequestFraming = 88;

Problem first_of(std::initializer_list<Problem> problems) {
  for (const Problem& problem : problems) {
    if (problem) return problem;
  }
  return {};
}

Problem in_size(std::string_view what, ByteView bytes, std::size_t most) {
  if (bytes.size() <= most) return {};
  return fmt::format("the {} is {} bytes long; at most {} are allowed", what, bytes.size(), most);
}

Problem in_name(ByteView name) {
  if (is_valid_name(name)) return {};
  if (name.empty()) return fmt::format("the name is empty; use 1 to {} bytes", kMaxName);
  const auto* odd = std::ranges::find_if(name, [](unsigned char c) { return c <= ' ' || c > '~'; });
  if (odd == name.end()) return in_size("name", name, kMaxName);
  return fmt::format("the name has the byte 0x{:02x}; use printable ASCII without spaces",
                     static_cast<unsigned char>(*odd));
}

Problem in_host(ByteView host) {
  return is_address(host) ? Problem{} : "a host's address must have 4 or 16 bytes";
}

Problem in_time(std::string_view what, Millis time, Millis least, Millis most) {
  if (least <= time && time <= most) return {};
  return fmt::format("the {} is {} ms; it must be from {} to {} ms", what, time.count(),
                     least.count(), most.count());
}

Problem in_ttl(Millis ttl, const Limits& limits) {
  return in_time("TTL", ttl, kMinTtl, limits.max_ttl);
}

Problem in_terms(const Terms& terms, const Limits& limits) {
  if (terms.limit < kExclusive || terms.limit > kShared) {
    return fmt::format("the limit is {} holders; it must be from {} to {}", terms.limit, kExclusive,
                       kShared);
  }
  return first_of({in_ttl(terms.ttl, limits), in_size("value", terms.value, kMaxValue)});
}

Problem in_members(const std::vector<AcquireAll::Member>& members) {
  if (members.empty() || members.size() > kMaxMembers) {
    return fmt::format("{} names were given; give 1 to {}", members.size(), kMaxMembers);
  }
  std::size_t total = 0;
  for (const auto& member : members) {
    if (Problem problem = in_name(member.name)) return problem;
    if (std::ranges::count(members, member.name, &AcquireAll::Member::name) > 1) {
      return fmt::format("the name {} is given twice; give each once", member.name);
    }
    total += member.name.size();
  }
  if (total <= kMaxMemberBytes) return {};
  return fmt::format("the names are {} bytes in all; at most {} are allowed", total,
                     kMaxMemberBytes);
}

Problem in_candidates(const AcquireSome& some) {
  const std::vector<Bytes>& names = some.candidates.names;
  if (names.empty() || names.size() > kMaxCandidates) {
    return fmt::format("{} names were given; with a count, give 1 to {}, such as a random sample",
                       names.size(), kMaxCandidates);
  }
  const std::size_t most = std::min(names.size(), kMaxMembers);
  if (some.secrets.empty() || some.secrets.size() > most) {
    return fmt::format("for these names, the count must be from 1 to {}", most);
  }
  std::vector<ByteView> sorted(names.begin(), names.end());
  std::ranges::sort(sorted);
  for (const ByteView name : sorted) {
    if (Problem problem = in_name(name)) return problem;
  }
  if (const auto twice = std::ranges::adjacent_find(sorted); twice != sorted.end()) {
    return fmt::format("the name {} is given twice; give each once", *twice);
  }
  const std::size_t size = wire::encode(some.candidates).size();
  if (size <= kMaxMemberBytes) return {};
  return fmt::format(
      "the names take {} bytes, without the start that each shares with the one before; at most {} "
      "are allowed, so give fewer",
      size, kMaxMemberBytes);
}

Problem in_policy(const Policy& policy) {
  std::size_t total = 0;
  for (const Permit& permit : policy.permits) {
    if (Problem problem = permit.prefix.empty() ? Problem{} : in_name(permit.prefix))
      return problem;
    total += permit.prefix.size();
  }
  if (policy.permits.size() > kMaxPermits || total > kMaxPermitBytes) {
    return fmt::format("{} prefixes of {} bytes in all were given; at most {} of {} are allowed",
                       policy.permits.size(), total, kMaxPermits, kMaxPermitBytes);
  }
  if (policy.quota.ttl < kMinTtl || policy.quota.wait < 1ms) {
    return fmt::format("the longest TTL must be at least {} ms, and the longest wait at least 1 ms",
                       kMinTtl.count());
  }
  if (policy.quota.rate > 0 && policy.quota.connection_rate > 0) return {};
  return "a rate is zero; it must be at least 1 a second";
}

// The machine also checks the policy that results.
Problem in_edit(const Administer::Edit& edit) {
  Policy all{.permits = edit.added};
  for (const Bytes& prefix : edit.dropped) all.permits.push_back({.prefix = prefix});
  return in_policy(all);
}

Problem in_change(const Administer& request) {
  return std::visit(
      Overloaded{
          [](Administer::Rotate rotate) { return in_time("grace", rotate.grace, 0ms, kMaxGrace); },
          [](Administer::Remove) { return Problem{}; },
          [](Administer::ConfirmKey) { return Problem{}; },
          [](Administer::RivalTime rival) {
            return in_time("rival's time", rival.time.value_or(0ms), 0ms, kLongestRivalTime);
          },
          [](const Administer::Edit& edit) { return in_edit(edit); },
          [](Administer::ShortenGrace grace) {
            return in_time("grace", grace.left, 0ms, kMaxGrace);
          },
          [](const auto& change) { return in_policy(change.policy); },
      },
      request.change);
}

Problem in_range(const ReadRange& range) {
  for (const std::size_t size : {range.after.size(), range.until.size()}) {
    if (range.subject == Subject::kChanges && size != 0 && size != kRevisionPositionSize) {
      return "the position of a change must have 8 bytes";
    }
  }
  const std::size_t longest = range.subject == Subject::kNames ? kMaxName : kMaxPosition;
  return first_of({in_size("prefix", range.prefix, kMaxName),
                   in_size("name to list after", range.after, longest),
                   in_size("end of the range", range.until, longest)});
}

Problem in_keep_alive(const KeepAlive& request) {
  if (request.beat == Beat{}) return "a keep-alive's number must be at least 1";
  if (request.joins.size() > kMaxJoins) {
    return fmt::format("{} joins were given; give at most {}", request.joins.size(), kMaxJoins);
  }
  return first_of({in_size("mask of leases", request.leases, kSeats / 8),
                   in_size("mask of places", request.waiters, kSeats / 8)});
}

[[gnu::always_inline]] inline Problem in_acquire(const Acquire& acquire, const Limits& limits,
                                                 Millis shortest_wait) {
  return first_of({in_name(acquire.name), in_terms(acquire.terms, limits),
                   in_time("wait", acquire.wait, shortest_wait, limits.max_wait)});
}

// The largest operations leave little room for a condition's name.
Problem in_condition(const Condition& condition, const LeaseOperation& operation) {
  constexpr std::size_t kRoom = nopaxos::kMaxRequestBody - kRequestFraming;
  if (const Problem problem = in_name(condition.name)) return "in the condition, " + *problem;
  const std::size_t size = wire::encode(operation).size() + condition.name.size();
  if (size <= kRoom) return {};
  return fmt::format("with its condition, the request is {} bytes long; at most {} are allowed",
                     size, kRoom);
}

Problem in_wrapper(const Operation& wrapper, const Limits& limits) {
  if (Problem problem = find_problem(unwrap(wrapper), limits)) return problem;
  const Condition* condition = condition_of(wrapper);
  return condition != nullptr ? in_condition(*condition, *wrapped_in(wrapper)) : Problem{};
}

}  // namespace

// Eight bytes at a time. One below '!' borrows, and one above '~' has or gets its top bit.
bool is_valid_name(ByteView name) {
  constexpr std::uint64_t kEach = 0x0101'0101'0101'0101;
  const auto odd_in = [](std::uint64_t word) {
    return ((word - '!' * kEach) | (word + kEach) | word) & 0x80 * kEach;
  };
  const std::size_t size = name.size();
  if (size == 0 || size > kMaxName) return false;
  if (size < 8) return odd_in(first_word(name) | '!' * kEach << 8 * size) == 0;
  std::uint64_t odd = odd_in(load_word<std::uint64_t>(&name[size - 8]));
  for (std::size_t at = 0; at + 8 < size; at += 8)
    odd |= odd_in(load_word<std::uint64_t>(&name[at]));
  return odd == 0;
}

Problem find_problem_in_keep_alive(const KeepAlive& request) { return in_keep_alive(request); }

Problem find_problem_in_name(ByteView name) { return in_name(name); }

Problem find_problem(const Operation& operation, const Limits& limits) {
  return std::visit(
      Overloaded{
          [&](const Acquire& acquire) { return in_acquire(acquire, limits, 0ms); },
          [&](const Preempt& preempt) { return in_acquire(preempt.acquire, limits, 1ms); },
          [&](const AcquireAll& all) {
            return first_of({in_members(all.members), in_terms(all.terms, limits)});
          },
          [&](const AcquireSome& some) {
            return first_of({in_candidates(some), in_terms(some.terms, limits)});
          },
          [&](const Renew& renew) {
            return renew.ttl == 0ms ? Problem{} : in_ttl(renew.ttl, limits);
          },
          [&](const Redeem& redeem) {
            return first_of(
                {in_ttl(redeem.ttl, limits), in_size("value", redeem.value, kMaxValue)});
          },
          [&](const Relay& relay) {
            return first_of({in_host(relay.host), in_wrapper(operation, limits)});
          },
          [&](const Conditional&) { return in_wrapper(operation, limits); },
          [](const SetValue& set) { return in_size("value", set.value, kMaxValue); },
          [](const Cordon& cordon) {
            return first_of({in_name(cordon.name), in_size("reason", cordon.reason, kMaxReason)});
          },
          [](const Uncordon& uncordon) { return in_name(uncordon.name); },
          [&](const GangStep& step) { return in_gang_step(step, limits); },
          [](const RecordWrite& write) { return find_problem_in(write); },
          [](const Revoke& revoke) { return in_name(revoke.name); },
          [](const ClearWaitQueue& clear) { return in_name(clear.name); },
          [](const ShortenWait& shorten) { return in_ttl(shorten.longest_ttl, kWidestLimits); },
          [](const ShortenWaits& shorten) {
            return first_of({in_ttl(shorten.leases.longest_ttl, kWidestLimits),
                             in_ttl(shorten.longest_anchor_ttl, {.max_ttl = kLongestAnchorTtl})});
          },
          [](const Administer& request) {
            return first_of({in_size("name", request.principal, kMaxPrincipalName),
                             in_name(request.principal), in_change(request)});
          },
          [](const OneOf<Confirm, Release, Transfer, HandOff, Adopt, Resolve> auto&) {
            return Problem{};
          },
      },
      operation);
}

Problem find_problem(const Request& request, const Limits& limits) {
  return std::visit(
      Overloaded{
          [&](const Write& write) -> Problem {
            if (write.number > write.acknowledged) return find_problem(write.operation, limits);
            return "a write's number must be above the one that it acknowledges";
          },
          [](const KeepAlive& keep_alive) { return in_keep_alive(keep_alive); },
          [](const RegisterFrom& hello) { return in_host(hello.host); },
          [](const Inspect& inspect) { return in_name(inspect.get.name); },
          [](const ReadGang& read) { return in_name(read.name); },
          [](const RecordRead& read) { return find_problem_in(read); },
          [](const Get& get) { return in_name(get.name); },
          [](const Validate& validate) { return in_name(validate.name); },
          [](const Watch& watch) { return in_size("prefix", watch.prefix, kMaxName); },
          [](const ReadRange& range) { return in_range(range); },
          [](const List& list) {
            return first_of({in_size("prefix", list.prefix, kMaxName),
                             in_size("name to list after", list.after, kMaxName)});
          },
          [](const auto&) { return Problem{}; },
      },
      request);
}

}  // namespace tidelock::leases
