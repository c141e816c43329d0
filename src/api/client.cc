#include "tidelock/client.h"

#include "api/calls.h"
#include "api/lease_state.h"

namespace tidelock {
namespace {

using api::Engine;
using leases::Operation;

std::shared_ptr<Engine> start_engine(const ClientOptions& options) {
  const api::Setup setup = api::read_setup(options);
  return std::make_shared<Engine>(setup.config, setup.settings, setup.key, setup.sources);
}

client::Upkeep upkeep(Engine& engine, const LeaseOptions& options) {
  if (!options.on_change)
    return {.auto_renew = options.auto_renew, .hears_notices = true, .stalls = &engine.stalls()};
  return {
      .auto_renew = options.auto_renew,
      .on_change =
          [&engine, tell = options.on_change](client::Holding& holding, Standing standing,
                                              Instant) {
            engine.callbacks().run(std::bind_front(tell, holding.handle().token.value, standing));
          },
      .hears_notices = true,
      .stalls = &engine.stalls()};
}

Engine::Job leaves_unclaimed(const detail::LeaseState& lease,
                             std::vector<client::Unclaimed::Step> steps) {
  return [&engine = *lease.engine, weak = std::weak_ptr(lease.holding), disposal = lease.disposal,
          steps = std::move(steps)](Instant now) {
    if (const std::shared_ptr holding = weak.lock()) holding->detach(now);
    disposal->done = true;
    for (const auto& step : steps) engine.client().unclaimed().keep(step);
  };
}

// Finishes `meeting` with one Lease or with all of them, as it expects.
template <class T>
client::Claim claim(Engine& engine, const LeaseOptions& options,
                    std::shared_ptr<detail::Meeting<T>> meeting,
                    std::shared_ptr<api::Waiting> waiting = {}) {
  auto on_end = [&engine, meeting = std::move(meeting),
                 waiting = std::move(waiting)](client::Acquired&& acquired) {
    if (waiting) waiting->wait = nullptr;
    if (acquired.holdings.empty()) return meeting->finish(api::to_failure(acquired, engine));
    const auto lease_of = [&](auto& holding) {
      auto state =
          std::make_unique<detail::LeaseState>(engine.shared_from_this(), std::move(holding));
      if (waiting && !acquired.spent.empty()) {
        waiting->leave_unclaimed = leaves_unclaimed(*state, acquired.spent);
      }
      return Lease(std::move(state));
    };
    if constexpr (std::same_as<T, std::vector<Lease>>) {
      std::vector<Lease> leases;
      leases.reserve(acquired.holdings.size());
      for (auto& holding : acquired.holdings) leases.push_back(lease_of(holding));
      meeting->finish(std::move(leases));
    } else {
      meeting->finish(T(lease_of(acquired.holdings.front())));
    }
  };
  return {.upkeep = upkeep(engine, options),
          .on_end = std::move(on_end),
          .outwaits_itself = true,
          .condition = api::to_wire(options.if_held)};
}

Operation with_condition(Operation operation, const LeaseOptions& options) {
  return on_condition(api::to_wire(options.if_held), std::move(operation));
}

leases::Problem problem_in(const Operation& operation, const LeaseOptions& options) {
  if (!options.if_held) return leases::find_problem(operation, leases::kWidestLimits);
  return leases::find_problem(with_condition(operation, options), leases::kWidestLimits);
}

template <class T>
Pending<T> acquire_as(Engine& engine, std::string name, LeaseOptions options,
                      std::shared_ptr<api::Waiting> waiting = {}) {
  static_assert(LeaseOptions::kForever == client::kForever);
  const Millis wait = options.wait == LeaseOptions::kForever ? 0ms : options.wait;
  Operation operation = leases::Acquire{std::move(name), {}, api::to_wire(options), wait};
  if (leases::Problem problem = problem_in(operation, options)) {
    return api::invalid<T>(engine, std::move(*problem));
  }
  return engine.begin<T>([&engine, acquire = std::get<leases::Acquire>(std::move(operation)),
                          options = std::move(options),
                          waiting = std::move(waiting)](const auto& meeting, Instant now) mutable {
    const auto begun =
        engine.acquirer().acquire(std::move(acquire.name), std::move(acquire.terms), options.wait,
                                  now, claim(engine, options, meeting, waiting));
    if (waiting) waiting->wait = begun;
  });
}

Pending<std::vector<Lease>> acquire_some(Engine& engine, std::vector<std::string> names,
                                         std::size_t count, LeaseOptions options) {
  const leases::AcquireSome some{
      {std::move(names)},
      std::vector<leases::Secret>(std::min(count, leases::kMaxMembers + 1)),
      api::to_wire(options)};
  const Operation checked = with_condition(some, options);
  return api::begin_if_valid<std::vector<Lease>>(
      engine, checked,
      [&engine, some, options = std::move(options)](const auto& meeting, Instant now) {
        engine.acquirer().acquire_some(some, now, claim(engine, options, meeting));
      });
}

template <class T>
Pending<T> refuse_to_wait(Engine& engine) {
  return api::invalid<T>(engine, "only acquire can wait; leave the wait at zero");
}

}  // namespace

Pending<Lease> api::acquire(Engine& engine, std::string name, LeaseOptions options,
                            std::shared_ptr<Waiting> waiting) {
  return acquire_as<Lease>(engine, std::move(name), std::move(options), std::move(waiting));
}

Pending<Lease> api::preempt(Engine& engine, std::string name, LeaseOptions options,
                            std::optional<Token> victim, std::shared_ptr<Waiting> waiting) {
  if (options.wait == 0ms) options.wait = LeaseOptions::kForever;
  const Millis wait = options.wait == LeaseOptions::kForever ? 1ms : options.wait;
  leases::Preempt asked{{std::move(name), {}, to_wire(options), wait}};
  if (victim) asked.victim = leases::Token{*victim};
  const Operation checked = with_condition(asked, options);
  return begin_if_valid<Lease>(engine, checked,
                               [&engine, asked, options = std::move(options),
                                waiting = std::move(waiting)](const auto& meeting, Instant now) {
                                 const auto begun = engine.acquirer().preempt(
                                     asked.acquire.name, asked.victim, asked.acquire.terms,
                                     options.wait, now, claim(engine, options, meeting, waiting));
                                 if (waiting) waiting->wait = begun;
                               });
}

Pending<Lease> api::adopt(Engine& engine, Handle saved, AdoptOptions options,
                          std::shared_ptr<Waiting> waiting) {
  const LeaseOptions kept{.auto_renew = options.auto_renew,
                          .on_change = std::move(options.on_change),
                          .if_held = std::move(options.if_held)};
  return begin_if_valid<Lease>(
      engine, with_condition(leases::Adopt{}, kept),
      [&engine, saved, kept, waiting = std::move(waiting)](const auto& meeting, Instant now) {
        const auto begun =
            engine.acquirer().adopt(to_wire(saved), now, claim(engine, kept, meeting, waiting));
        if (waiting) waiting->wait = begun;
      });
}

Pending<Lease> api::redeem(Engine& engine, Handle ticket, LeaseOptions options,
                           std::shared_ptr<Waiting> waiting) {
  if (options.wait != 0ms) return refuse_to_wait<Lease>(engine);
  const Operation redeem =
      with_condition(leases::Redeem{.ttl = options.ttl, .value = options.value}, options);
  return begin_if_valid<Lease>(engine, redeem,
                               [&engine, ticket, options = std::move(options),
                                waiting = std::move(waiting)](const auto& meeting, Instant now) {
                                 const auto begun = engine.acquirer().redeem(
                                     to_wire(ticket), {}, to_wire(options), now,
                                     claim(engine, options, meeting, waiting));
                                 if (waiting) waiting->wait = begun;
                               });
}

Client::Client(const ClientOptions& options) : engine_(start_engine(options)) {}

Client::Client(std::shared_ptr<Engine> engine) : engine_(std::move(engine)) {}

Client::~Client() { engine_->close(); }

Pending<Lease> Client::acquire(std::string name, LeaseOptions options) {
  return acquire_as<Lease>(*engine_, std::move(name), std::move(options));
}

Pending<Leadership> Client::campaign(std::string name, CampaignOptions options) {
  return acquire_as<Leadership>(*engine_, std::move(name),
                                {.ttl = options.ttl,
                                 .wait = options.wait,
                                 .value = std::move(options.value),
                                 .on_change = std::move(options.on_change)});
}

Pending<std::vector<Lease>> Client::acquire_all(std::vector<std::string> names,
                                                LeaseOptions options,
                                                std::optional<std::size_t> count) {
  Engine& engine = *engine_;
  if (options.wait != 0ms) return refuse_to_wait<std::vector<Lease>>(engine);
  if (count) return acquire_some(engine, std::move(names), *count, std::move(options));
  leases::AcquireAll all{.terms = api::to_wire(options)};
  for (const std::string& name : names) all.members.push_back({name});
  const Operation checked = with_condition(std::move(all), options);
  return api::begin_if_valid<std::vector<Lease>>(
      engine, checked,
      [&engine, names = std::move(names), options = std::move(options)](const auto& meeting,
                                                                        Instant now) {
        engine.acquirer().acquire_all(names, api::to_wire(options), now,
                                      claim(engine, options, meeting));
      });
}

Pending<Lease> Client::redeem(Handle ticket, LeaseOptions options) {
  return api::redeem(*engine_, ticket, std::move(options), {});
}

Pending<Lease> Client::adopt(Handle saved, AdoptOptions options) {
  return api::adopt(*engine_, saved, std::move(options), {});
}

Pending<Lease> Client::preempt(std::string name, LeaseOptions options,
                               std::optional<Token> victim) {
  return api::preempt(*engine_, std::move(name), std::move(options), victim, {});
}

Pending<NameInfo> Client::get(std::string name, Token after) {
  return api::inspect(*engine_, {{std::move(name), {after}}});
}

Pending<NameInfo> Client::waiters(std::string name, Token after) {
  return api::inspect(*engine_, {{std::move(name), {after}}, /*only_waiters=*/true});
}

Pending<Validity> Client::validate(std::string name, Token token) {
  const leases::Request validate = leases::Validate{std::move(name), {token}};
  return api::plain_call<leases::Validity>(*engine_, validate);
}

Pending<Revocation> Client::revoke(std::string name, std::optional<Token> token,
                                   const std::optional<Condition>& if_held) {
  leases::Revoke revoke{std::move(name)};
  if (token) revoke.token = leases::Token{*token};
  return api::plain_write<leases::Revoked>(*engine_, std::move(revoke), if_held);
}

Pending<CordonState> Client::cordon(std::string name, std::string reason,
                                    const std::optional<Condition>& if_held) {
  return api::plain_write<leases::CordonState>(
      *engine_, leases::Cordon{std::move(name), std::move(reason)}, if_held);
}

Pending<CordonState> Client::uncordon(std::string name, const std::optional<Condition>& if_held) {
  return api::plain_write<leases::CordonState>(*engine_, leases::Uncordon{std::move(name)},
                                               if_held);
}

Pending<Clock::time_point> Client::renew(Handle lease, Millis ttl) {
  if (lease.saved) return api::invalid<Clock::time_point>(*engine_, api::kHandleIsSaved);
  Engine& engine = *engine_;
  const Operation renew = leases::Renew{api::to_wire(lease), ttl};
  const auto safe_until = [](const leases::Renewed& renewed, const client::Reply& reply) {
    return api::to_public(client::validity_end(reply.first_sent, renewed.ttl));
  };
  return api::begin_if_valid<Clock::time_point>(
      engine, renew, [&engine, lease, renew, safe_until](const auto& meeting, Instant now) {
        if (engine.client().is_giving_up({lease.token})) {
          return meeting->finish(Failure{
              Failure::Code::kNotExecuted,
              "nothing was done: a release or a transfer of this lease may yet take effect"});
        }
        engine.client().write(renew, now,
                              api::expect<leases::Renewed>(engine, meeting, safe_until));
      });
}

Pending<Released> Client::release(Handle handle) {
  if (handle.saved) return api::invalid<Released>(*engine_, api::kHandleIsSaved);
  return api::release(*engine_, api::to_wire(handle));
}

Pending<Handle> Client::transfer(Handle lease) { return api::transfer(*engine_, lease, {}); }

Pending<HandedOff> Client::hand_off(Handle lease) {
  if (lease.saved) return api::invalid<HandedOff>(*engine_, api::kHandleIsSaved);
  return api::plain_write<leases::HandedOff>(*engine_, leases::HandOff{api::to_wire(lease)});
}

Pending<ValueSet> Client::set_value(Handle lease, std::string value,
                                    const std::optional<Condition>& if_held) {
  return api::plain_write<leases::ValueSet>(
      *engine_, leases::SetValue{api::to_wire(lease), std::move(value)}, if_held);
}

}  // namespace tidelock
