// The client's side of anchors, which are etcd's leases. docs/internals/protocol.md has the rules.
#pragma once

#include <functional>
#include <span>

#include "client/record_calls.h"

namespace tidelock::client {

// The replies of these two are those of RecordWrite's steps. Each waits while the space is over its
// rate, as commit() does, and gives CommitDeferred only if that would take too long.
void grant_anchor(RecordPort port, Bytes space, leases::AnchorId id, leases::Millis ttl,
                  Instant now, ReplyHandler on_reply);
void revoke_anchor(RecordPort port, Bytes space, leases::AnchorId id, Instant now,
                   ReplyHandler on_reply);

// `failure` is null, or else the answer is empty.
using RenewalHandler = std::function<void(leases::AnchorsRenewed, const Reply* failure)>;
// At least one id, and any number: their requests are sent at once. A failure may have renewed
// some.
void renew_anchors(const RecordPort& port, const Bytes& space,
                   std::span<const leases::AnchorId> ids, Instant now, RenewalHandler on_renewed);

using AnchorsHandler = std::function<void(leases::Anchors, const Reply* failure)>;
// The anchor `id` if it exists. With no id: every anchor that exists throughout the call, and
// perhaps some that begin or end during it.
void list_anchors(RecordPort port, Bytes space, leases::AnchorId id, Instant now,
                  AnchorsHandler on_list);

}  // namespace tidelock::client
