// From the lease machine's results to HTTP responses. openapi.yaml describes them.
#pragma once

#include <span>
#include <string>

#include "base/time.h"
#include "client/record_calls.h"
#include "gateway/refusal.h"
#include "leases/operations/operations.h"
#include "tidelock/watch.h"

namespace tidelock::gateway {

[[nodiscard]] Refusal refusal_for(const leases::Failed& failed);
[[nodiscard]] Refusal refusal_for(leases::KeyRefused refused);
[[nodiscard]] http::Response response_for(const Refusal& refusal);
[[nodiscard]] http::Response response_for(const Gang& gang);
[[nodiscard]] http::Response response_for(const leases::Record& record);
[[nodiscard]] http::Response response_for(const client::RecordList& list);
[[nodiscard]] http::Response kept_response(const std::vector<bool>& kept);
[[nodiscard]] http::Response waiters_response(const leases::Inspected& inspected);

// `won` has the handles that the result grants. The write was first sent no sooner than `waited`
// after the caller's request arrived, so that time does not shorten the lease. `names` are
// those that the service chose for `won`, if it did.
[[nodiscard]] http::Response response_for(const leases::Result& result,
                                          std::span<const leases::Handle> won = {},
                                          Duration waited = {}, std::span<const Bytes> names = {});

[[nodiscard]] http::Response start_of_events(std::string events);
// Server-sent events: one for each change or, if there is none, one for the watch's progress.
[[nodiscard]] std::string events_for(const Changes& changes);
[[nodiscard]] std::string events_for(const client::RecordList& changes);  // One for each commit.
[[nodiscard]] std::string events_for(const Page& holders);  // One for each name, or else a comment.
[[nodiscard]] std::string loaded_event(leases::Revision revision, leases::Revision exact_from);
[[nodiscard]] std::string error_event(const http::Response& error);

}  // namespace tidelock::gateway
