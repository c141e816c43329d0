#include "leases/operations/versions.h"

#include <algorithm>
#include <array>
#include <cstddef>

#include "wire/codec.h"

namespace tidelock::leases {
namespace {

using nopaxos::ClusterVersion;

// How many alternatives a variant has at each released version, from 1.
using Alternatives = std::array<std::size_t, nopaxos::kVersion4>;

constexpr Alternatives kRequests{9, 15, 16, 17};
constexpr Alternatives kOperations{12, 21, 21, 23};
constexpr Alternatives kPrincipalChanges{5, 7, 7, 8};
constexpr Alternatives kLeaseOperations{0, 16, 16, 18};
constexpr Alternatives kGangSteps{0, 4, 4, 4};
constexpr Alternatives kRecordSteps{0, 0, 0, 9};
constexpr Alternatives kRecordQueries{0, 0, 0, 4};

// Finds the newest alternative in a request, at any depth.
struct Newest {
  static ClusterVersion in(const auto& variant, const Alternatives& known) {
    const auto lacking = std::ranges::upper_bound(known, variant.index()) - known.begin();
    return std::max(nopaxos::kVersion1 + static_cast<ClusterVersion>(lacking),
                    std::visit(Newest{}, variant));
  }

  ClusterVersion operator()(const Write& write) const { return in(write.operation, kOperations); }
  ClusterVersion operator()(const Administer& administer) const {
    return in(administer.change, kPrincipalChanges);
  }
  ClusterVersion operator()(const Relay& relay) const {
    return in(relay.operation, kLeaseOperations);
  }
  ClusterVersion operator()(const Conditional& conditional) const {
    return in(conditional.operation, kLeaseOperations);
  }
  ClusterVersion operator()(const GangStep& gang) const { return in(gang.step, kGangSteps); }
  ClusterVersion operator()(const RecordWrite& write) const { return in(write.step, kRecordSteps); }
  ClusterVersion operator()(const RecordRead& read) const { return in(read.query, kRecordQueries); }
  ClusterVersion operator()(const auto& /*has_no_variant*/) const { return nopaxos::kVersion1; }
};

}  // namespace

ClusterVersion version_needed(const Operation& operation) {
  return Newest::in(operation, kOperations);
}

ClusterVersion version_needed(const Request& request) { return Newest::in(request, kRequests); }

bool decode_request(ByteView bytes, ClusterVersion version, Request& request) {
  return wire::decode_into(bytes, request) &&
         (version >= nopaxos::kLatestVersion ||
          version_needed(request) <= std::max(version, nopaxos::kVersion2));
}

}  // namespace tidelock::leases
