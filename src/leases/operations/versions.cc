#include "leases/operations/versions.h"

#include <algorithm>
#include <cstddef>

#include "wire/codec.h"

namespace tidelock::leases {
namespace {

using nopaxos::ClusterVersion;

struct Alternatives {  // How many a variant has at each released version.
  std::size_t at_version_1 = 0;
  std::size_t at_version_2 = 0;
  std::size_t at_version_3 = at_version_2;
};

constexpr Alternatives kRequests{9, 15, 16};
constexpr Alternatives kOperations{12, 21};
constexpr Alternatives kPrincipalChanges{5, 7};
constexpr Alternatives kLeaseOperations{0, 16};
constexpr Alternatives kGangSteps{0, 4};

// Finds the newest alternative in a request, at any depth.
struct Newest {
  static ClusterVersion in(const auto& variant, Alternatives known) {
    if (variant.index() >= known.at_version_3) return nopaxos::kVersion4;
    if (variant.index() >= known.at_version_2) return nopaxos::kVersion3;
    return std::max(variant.index() < known.at_version_1 ? nopaxos::kVersion1 : nopaxos::kVersion2,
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
