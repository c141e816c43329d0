// Which requests each cluster version has.
//
// A new request is a new alternative at the end of Request, Operation, LeaseOperation,
// GangStep::step, Administer::change, RecordWrite::step or RecordRead::query, and never a new field
// or enumerator of an old one. Below its version, the lease machine treats it as the earlier
// release treats bytes that it cannot decode: it changes nothing and stores no result. So old and
// new replicas keep the same state, whatever a client sends.
#pragma once

#include <string_view>

#include "leases/operations/operations.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

[[nodiscard]] nopaxos::ClusterVersion version_needed(const Operation& operation);
[[nodiscard]] nopaxos::ClusterVersion version_needed(const Request& request);

// Decodes a logged request. One that needs version 3 or later is malformed below that, as it is for
// the releases before: replicas compare a hash of their answers to all the writes that they decode.
[[nodiscard]] bool decode_request(ByteView bytes, nopaxos::ClusterVersion version,
                                  Request& request);

inline constexpr std::string_view kMalformedRequest = "the request is malformed";
inline constexpr std::string_view kNeedsFinalize =
    "this request is not supported until the cluster's servers are upgraded and an operator runs "
    "`tidelock upgrade finalize`";

[[nodiscard]] inline bool needs_finalize(const Failed& failed) {
  return failed.reason == Failed::Reason::kInvalid && failed.message == kNeedsFinalize;
}

// Also from a server of the last release, which cannot decode a newer request.
[[nodiscard]] inline bool is_unsupported(const Failed& failed) {
  return needs_finalize(failed) ||
         (failed.reason == Failed::Reason::kInvalid && failed.message == kMalformedRequest);
}

}  // namespace tidelock::leases
