#include "api/calls.h"
#include "api/lease_state.h"
#include "client/gang_call.h"

namespace tidelock {
namespace {

std::shared_ptr<client::GangCall> gang_call(api::Engine& engine,
                                            const std::shared_ptr<detail::Meeting<Gang>>& meeting,
                                            const std::shared_ptr<bool>& unwanted = {}) {
  return std::make_shared<client::GangCall>(
      engine.client(),
      client::GangCall::Port{
          .write = std::bind_front(&client::Client::write, &engine.client()),
          .read = std::bind_front(&client::Client::read, &engine.client()),
          .at = std::bind_front(&api::Engine::run_at, &engine),
          .is_unwanted = [&engine,
                          unwanted] { return engine.is_closing() || (unwanted && *unwanted); },
          .on_list =
              [meeting](client::GangList list) {
                meeting->finish(api::to_public(std::move(list)));
              },
          .on_failure =
              [&engine, meeting](const client::Reply& reply) {
                meeting->finish(api::to_failure(reply, engine));
              }});
}

}  // namespace

Pending<Gang> api::acquire_gang(Engine& engine, leases::Handle lease,
                                std::vector<std::string> names, const GangOptions& options,
                                std::shared_ptr<bool> unwanted) {
  client::GangRequest request{lease, {}, options.wait, to_wire(options.if_held)};
  if (leases::Problem problem = plan_gang(std::move(names), request.plan)) {
    return invalid<Gang>(engine, std::move(*problem));
  }
  const Millis wait = options.wait == LeaseOptions::kForever ? 0ms : options.wait;
  const leases::Operation first =
      on_condition(request.condition,
                   leases::GangStep{lease, {}, leases::GangStep::Begin{request.plan.size, wait}});
  return begin_if_valid<Gang>(
      engine, first,
      [&engine, request = std::move(request), unwanted = std::move(unwanted)](const auto& meeting,
                                                                              Instant now) mutable {
        gang_call(engine, meeting, unwanted)->acquire(std::move(request), now);
      });
}

Pending<Gang> Lease::acquire_gang(std::vector<std::string> names, const GangOptions& options) {
  return api::acquire_gang(*state_->engine, state_->handle, std::move(names), options);
}

Pending<Gang> Client::acquire_gang(Handle lease, std::vector<std::string> names,
                                   const GangOptions& options) {
  return api::acquire_gang(*engine_, api::to_wire(lease), std::move(names), options);
}

Pending<Gang> Client::gang(std::string name) {
  const leases::Request first = leases::ReadGang{name};
  return api::begin_if_valid<Gang>(
      *engine_, first,
      [&engine = *engine_, name = std::move(name)](const auto& meeting, Instant now) {
        gang_call(engine, meeting)->list(name, now);
      });
}

}  // namespace tidelock
