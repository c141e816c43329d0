// Between the public types, which stay put, and the wire's, which may change.
#pragma once

#include <span>

#include "api/engine.h"
#include "client/gang_call.h"
#include "leases/operations/operations.h"

namespace tidelock::api {

inline constexpr const char* kHandleIsSaved =
    "nothing was done: that is a saved handle, whose holder may still run; adopt the lease first";

[[nodiscard]] inline leases::Handle to_wire(Handle handle) {
  return {{handle.token}, {handle.secret}};
}
[[nodiscard]] leases::Terms to_wire(const LeaseOptions& options);
[[nodiscard]] inline std::optional<leases::Condition> to_wire(
    const std::optional<Condition>& held) {
  if (!held) return std::nullopt;
  return leases::Condition{held->name, {held->token}};
}

[[nodiscard]] inline Handle to_public(leases::Handle handle) {
  return {handle.token.value, handle.secret.value};
}
[[nodiscard]] inline Handle to_saved(leases::Handle handle) {
  return {handle.token.value, handle.secret.value, true};
}
[[nodiscard]] inline Clock::time_point to_public(Instant instant) {
  return Clock::time_point(instant.time_since_epoch());
}
[[nodiscard]] Actor to_public(const leases::Actor& actor);
void set_actor(Holder& holder, const leases::Actor& actor);
[[nodiscard]] NameInfo to_public(const leases::Lease& lease,
                                 std::span<const leases::Actor> actors = {});
[[nodiscard]] NameInfo to_public(const leases::Inspected& inspected);
[[nodiscard]] Gang to_public(client::GangList list);
[[nodiscard]] Validity to_public(const leases::Validity& validity);
[[nodiscard]] Revocation to_public(const leases::Revoked& revoked);
[[nodiscard]] inline Released to_public(leases::Released) { return {}; }
[[nodiscard]] inline HandedOff to_public(leases::HandedOff) { return {}; }
[[nodiscard]] inline ValueSet to_public(leases::ValueSet) { return {}; }
[[nodiscard]] inline CordonState to_public(leases::CordonState state) {
  return {state.changed, state.holders};
}
// Only our own command line sees these.
[[nodiscard]] inline leases::Principal to_public(const leases::Principal& same) { return same; }
[[nodiscard]] inline leases::Principals to_public(const leases::Principals& same) { return same; }
[[nodiscard]] inline leases::Actions to_public(const leases::Actions& same) { return same; }
[[nodiscard]] inline leases::HistoryGone to_public(leases::HistoryGone same) { return same; }
[[nodiscard]] inline leases::Spaces to_public(const leases::Spaces& same) { return same; }
[[nodiscard]] inline leases::Piece to_public(const leases::Piece& same) { return same; }
[[nodiscard]] inline leases::WaitQueueCleared to_public(leases::WaitQueueCleared same) {
  return same;
}
[[nodiscard]] inline Millis to_public(leases::WaitLeft left) { return left.remaining; }

// For a request that did not get the result that it hoped for.
[[nodiscard]] Failure to_failure(const client::Reply& reply, const Engine& engine);
[[nodiscard]] Failure to_failure(const client::Acquired& acquired, const Engine& engine);

// A handler that finishes `meeting` with a failure, or with what `make` makes of a Hoped.
template <class Hoped, class T>
client::ReplyHandler expect(const Engine& engine, std::shared_ptr<detail::Meeting<T>> meeting,
                            auto make) {
  return [&engine, meeting = std::move(meeting), make](const client::Reply& reply) {
    const Hoped* hoped = reply.as<Hoped>();
    if (hoped == nullptr) return meeting->finish(to_failure(reply, engine));
    meeting->finish(make(*hoped, reply));
  };
}

}  // namespace tidelock::api
