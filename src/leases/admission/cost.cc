#include "leases/admission/cost.h"

#include <algorithm>
#include <cstddef>

#include "base/overloaded.h"
#include "leases/operations/operations.h"
#include "leases/operations/relay.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

// Every replica logs each byte. A renewal, and an Acquire with a usual name, are shorter than this.
constexpr std::size_t kBytesPerUnit = 128;

// What a request can cost again and again (tests/micro/worst_cases.cc), in units of a renewal's
// whole path through a replica, which is about 1.5 us.
std::size_t work_of_write(const Operation& operation) {
  return std::visit(
      Overloaded{
          [](const Acquire&) -> std::size_t { return 2; },
          [](const AcquireAll& all) {
            return 2 * std::clamp<std::size_t>(all.members.size(), 1, kMaxMembers);
          },
          [](const AcquireSome& some) {
            return 2 * std::clamp<std::size_t>(some.secrets.size(), 1, kMaxMembers) +
                   std::min(some.candidates.names.size(), kMaxCandidates) / 4;
          },
          [](const Relay& relay) -> std::size_t {
            return work_of_write(widen(relay.operation)) + (relay.key ? 1 : 0) +
                   (relay.condition ? 1 : 0);
          },
          [](const Conditional& conditional) -> std::size_t {
            return work_of_write(widen(conditional.operation)) + 1;
          },
          [](const Adopt&) -> std::size_t { return 2; },
          [](const SetValue&) -> std::size_t { return 2; },
          [](const Cordon&) -> std::size_t { return 4; },
          [](const Uncordon&) -> std::size_t { return 8; },
          [](const Preempt&) -> std::size_t { return 50; },
          [](const GangStep& step) -> std::size_t {
            // A packed name takes at least three bytes.
            const auto* add = std::get_if<GangStep::Add>(&step.step);
            return 2 + (add != nullptr ? std::min(add->names.size() / 3, kMaxPartNames) / 2 : 0);
          },
          // Its space's rate bounds the rest, which the request does not show.
          [](const RecordWrite& write) -> std::size_t {
            const auto* renew = std::get_if<RecordWrite::RenewAnchors>(&write.step);
            return 2 + (renew != nullptr ? std::min(renew->ids.size(), kMaxAnchorsRenewed) / 2 : 0);
          },
          [](const Revoke&) -> std::size_t { return 48; },
          [](const ClearWaitQueue&) -> std::size_t { return 16; },
          [](const Administer&) -> std::size_t { return 8; },
          [](const OneOf<Renew, Confirm, Release, Transfer, Redeem, HandOff, Resolve, ShortenWait,
                         ShortenWaits> auto&) -> std::size_t { return 1; },
      },
      operation);
}

// The rows of a group are fetched together, so a seat costs far less than a request.
std::size_t work_of_keep_alive(const KeepAlive& request) {
  const auto seats = [](const SeatMask& mask) { return std::min(count_seats(mask), kSeats); };
  return 1 + seats(request.leases) / 32 + seats(request.waiters) / 8 +
         std::min(request.joins.size(), kMaxJoins) / 8;
}

// A page's later slices find its rows in the cache.
std::size_t work_of_read(const RecordRead& read) {
  return std::visit(
      Overloaded{
          [](const RecordRead::List& list) -> std::size_t {
            if (!list.keys.prefix) return 2;
            return list.offset > 0 ? 4 : 32;
          },
          [](const RecordRead::Changes& changes) -> std::size_t {
            return changes.offset > 0 ? 4 : 8;
          },
          [](const RecordRead::Describe&) -> std::size_t { return 8; },
          [](const RecordRead::ListAnchors& list) -> std::size_t { return list.only_that ? 2 : 8; },
      },
      read.query);
}

}  // namespace

std::size_t work_of(const Request& request) {
  return std::visit(Overloaded{
                        [](const Write& write) { return work_of_write(write.operation); },
                        [](const KeepAlive& keep_alive) { return work_of_keep_alive(keep_alive); },
                        [](const Register&) -> std::size_t { return 2; },
                        [](const RegisterHolder&) -> std::size_t { return 2; },
                        [](const Get&) -> std::size_t { return 2; },
                        [](const RegisterFrom&) -> std::size_t { return 2; },
                        [](const Inspect& ask) -> std::size_t { return ask.only_waiters ? 10 : 2; },
                        [](const ListActions&) -> std::size_t { return 10; },
                        [](const ListOlderActions&) -> std::size_t { return 10; },
                        [](const ReadGang&) -> std::size_t { return 8; },
                        [](const RecordRead& read) { return work_of_read(read); },
                        [](const List&) -> std::size_t { return 16; },
                        [](const Watch&) -> std::size_t { return 10; },
                        [](const ReadRange& range) -> std::size_t {
                          return range.subject == Subject::kChanges ? 10 : 16;
                        },
                        [](const ListPrincipals&) -> std::size_t { return 10; },
                        [](const auto&) -> std::size_t { return 1; },
                    },
                    request);
}

bool keeps_only_leases(ByteView request) {
  static const char tag = wire::encode<Request>(KeepAlive{}).front();
  return request.starts_with(tag) && request.ends_with('\0');  // The length of `waiters`.
}

std::uint32_t cost_of(ByteView request) {
  return cost_of(wire::decode<Request>(request), request.size());
}

std::uint32_t cost_of(const std::optional<Request>& decoded, std::size_t bytes) {
  if (!decoded) return kMaxRequestCost;
  return static_cast<std::uint32_t>(work_of(*decoded) + bytes / kBytesPerUnit);
}

}  // namespace tidelock::leases
