// What the calls of Client and of Lease have in common.
#pragma once

#include "api/translate.h"
#include "leases/admission/validation.h"
#include "leases/operations/relay.h"

namespace tidelock::api {

template <class T>
Pending<T> invalid(Engine& engine, std::string problem) {
  return engine.begin<T>([problem = std::move(problem)](const auto& meeting, Instant) {
    meeting->finish(Failure{Failure::Code::kInvalid, problem});
  });
}

// As Engine::begin, unless `request` is invalid: then nothing is sent.
template <class T>
Pending<T> begin_if_valid(Engine& engine, const auto& request, auto start) {
  leases::Problem problem = leases::find_problem(request, leases::kWidestLimits);
  return problem ? invalid<T>(engine, std::move(*problem)) : engine.begin<T>(std::move(start));
}

// A call whose result needs only translating. `request` is a leases::Request or an Operation.
template <class Hoped, class Request>
auto plain_call(Engine& engine, const Request& request) {
  using T = decltype(to_public(Hoped{}));
  return begin_if_valid<T>(engine, request, [&engine, request](const auto& meeting, Instant now) {
    client::ReplyHandler on_reply = expect<Hoped>(
        engine, meeting, [](const Hoped& hoped, const client::Reply&) { return to_public(hoped); });
    if constexpr (std::same_as<Request, leases::Operation>) {
      engine.client().write(request, now, std::move(on_reply));
    } else {
      engine.client().read(request, now, std::move(on_reply));
    }
  });
}

template <class Hoped>
auto plain_write(Engine& engine, leases::Operation operation,
                 const std::optional<Condition>& if_held = {}) {
  return plain_call<Hoped>(engine, on_condition(to_wire(if_held), std::move(operation)));
}

// Lets a caller abandon a call whose result it has not taken. Part of the engine's core.
struct Waiting {
  void stop(Engine& engine, Instant now) {
    is_stopped = true;
    if (wait != nullptr) engine.acquirer().abandon(wait, now);
    if (leave_unclaimed) std::exchange(leave_unclaimed, {})(now);
  }

  client::Acquirer::Wait wait = nullptr;  // Set while it is under way.
  Engine::Job leave_unclaimed;            // Set once it has succeeded by spending a handle.
  bool is_stopped = false;
};

[[nodiscard]] Pending<Lease> acquire(Engine& engine, std::string name, LeaseOptions options,
                                     std::shared_ptr<Waiting> waiting);
[[nodiscard]] Pending<Lease> preempt(Engine& engine, std::string name, LeaseOptions options,
                                     std::optional<Token> victim, std::shared_ptr<Waiting> waiting);
[[nodiscard]] Pending<Lease> adopt(Engine& engine, Handle saved, AdoptOptions options,
                                   std::shared_ptr<Waiting> waiting);
[[nodiscard]] Pending<Lease> redeem(Engine& engine, Handle ticket, LeaseOptions options,
                                    std::shared_ptr<Waiting> waiting);
// It stops waiting once `*unwanted` is true, which is part of the engine's core.
[[nodiscard]] Pending<Gang> acquire_gang(Engine& engine, leases::Handle lease,
                                         std::vector<std::string> names, const GangOptions& options,
                                         std::shared_ptr<bool> unwanted = {});
[[nodiscard]] Pending<Page> list(Engine& engine, const leases::List& list);
[[nodiscard]] Pending<NameInfo> inspect(Engine& engine, leases::Inspect request);
[[nodiscard]] Pending<Released> release(Engine& engine, leases::Handle handle);
// `on_end`, if any, runs on the engine's core before the caller hears. It is told whether the call
// failed as revoked.
[[nodiscard]] Pending<Handle> transfer(Engine& engine, Handle lease,
                                       std::shared_ptr<Waiting> waiting,
                                       std::function<void(bool, Instant)> on_end = {});
[[nodiscard]] Pending<Handle> transfer(detail::LeaseState& lease, std::shared_ptr<Waiting> waiting);

}  // namespace tidelock::api
