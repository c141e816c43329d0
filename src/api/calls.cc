#include "api/calls.h"

#include "net/entropy.h"

namespace tidelock::api {

Pending<NameInfo> inspect(Engine& engine, leases::Inspect request) {
  return plain_call<leases::Inspected>(engine, leases::Request(std::move(request)));
}

Pending<Released> release(Engine& engine, leases::Handle handle) {
  return plain_call<leases::Released>(engine, leases::Operation(leases::Release{handle}));
}

Pending<Handle> transfer(Engine& engine, Handle lease, std::shared_ptr<Waiting> waiting,
                         std::function<void(bool, Instant)> on_end) {
  if (lease.saved) return invalid<Handle>(engine, kHandleIsSaved);
  const auto end = [&engine, waiting = std::move(waiting),
                    on_end = std::move(on_end)](client::Unclaimed::Step step) -> Result<Handle> {
    const Instant now = step.reply.ended;
    client::Unclaimed& unclaimed = engine.client().unclaimed();
    if (step.reply.failed_as(leases::Failed::Reason::kGone)) {
      step = unclaimed.take_for(step.operation).value_or(step);
    }
    const auto* done = step.reply.as<leases::Transferred>();
    if (done != nullptr && waiting) {
      waiting->leave_unclaimed = [&unclaimed, step](Instant) { unclaimed.keep(step); };
    }
    if (on_end) on_end(step.reply.failed_as(leases::Failed::Reason::kRevoked), now);
    if (waiting && waiting->is_stopped) waiting->stop(engine, now);
    if (done == nullptr) return to_failure(step.reply, engine);
    return to_public(
        leases::Handle{done->ticket, std::get<leases::Transfer>(step.operation).ticket_secret});
  };
  return engine.begin<Handle>([&engine, lease, end](const auto& meeting, Instant now) {
    const leases::Transfer asked{to_wire(lease), {net::system_entropy()}};
    engine.client().write(asked, now, [meeting, asked, end](const client::Reply& reply) {
      meeting->finish(end({asked, reply}));
    });
  });
}

}  // namespace tidelock::api
