// The functions of a tidelock_client.
#include <algorithm>
#include <cstdio>
#include <cstring>

#include "api/calls.h"
#include "api/ranges.h"
#include "base/error.h"
#include "capi/client.h"
#include "capi/open_engines.h"

using namespace tidelock;

namespace tidelock::capi {
namespace {

static_assert(TIDELOCK_SHARED == LeaseOptions::kShared);
static_assert(TIDELOCK_FOREVER == LeaseOptions::kForever.count());

// A program may have been built with another release's header. So far there has been one layout.
template <class Options>
bool has_known_size(const Options* options) {
  return options == nullptr || options->size == sizeof(Options);
}

std::string text_or_empty(const char* text) { return text != nullptr ? text : ""; }

api::Setup setup_from(const tidelock_options& given, std::shared_ptr<Warnings> warnings) {
  ClientOptions options{.config_file = text_or_empty(given.config_file),
                        .address = text_or_empty(given.address),
                        .on_warning = std::bind_front(&Warnings::warn, std::move(warnings))};
  options.zone = text_or_empty(given.zone);
  if (given.key_file != nullptr) options.key_file = given.key_file;
  if (given.retry_for_ms != 0) options.retry_for = Millis(given.retry_for_ms);
  if (given.resolve_for_ms != 0) options.resolve_for = Millis(given.resolve_for_ms);

  const std::string sequencers = text_or_empty(given.sequencers);
  const bool has_proxies = !options.address.empty();
  if (!sequencers.empty()) options.address = has_proxies ? options.address : sequencers;
  config::Config config = api::read_config(options);
  if (!sequencers.empty()) {
    config.sequencers = api::servers_at(sequencers);
    if (!has_proxies) config.proxies.clear();
  }
  if (given.replicas != 0) {
    if (given.replicas < 3 || given.replicas > 7) {
      throw Error("the configuration has {} replicas; give from 3 to 7, or none", given.replicas);
    }
    config.protocol.group.replicas = given.replicas;
  }
  if (given.max_wait_ms < 0) throw Error("the longest wait is negative");
  if (given.max_wait_ms > 0) {
    config.limits.max_wait = std::min(Millis(given.max_wait_ms), leases::kWidestLimits.max_wait);
  }
  return api::read_setup(options, config);
}

// Begins a call that may win leases. `start` takes their LeaseOptions and the call.
tidelock_call* claim_with(tidelock_client& client, const tidelock_terms* terms, auto start) {
  static constexpr tidelock_terms kDefault = TIDELOCK_TERMS_INIT;
  const tidelock_call::Pointer call = tidelock_call::make(client.engine);
  if (!has_known_size(terms)) {
    return follow(call, api::invalid<Done>(*client.engine,
                                           "the terms have a size that this library does not know; "
                                           "start from TIDELOCK_TERMS_INIT"));
  }
  const tidelock_terms& given = terms != nullptr ? *terms : kDefault;
  return follow(call, start(LeaseOptions{.ttl = Millis(given.ttl_ms),
                                         .wait = Millis(given.wait_ms),
                                         .limit = given.limit,
                                         .value = {given.value, given.value + given.value_size},
                                         .auto_renew = given.auto_renew,
                                         .if_held = from_c(&given.if_held)},
                            *call));
}

Pending<NameInfo> observe_step(api::Engine& engine, const leases::Request& request, Millis pause) {
  return api::begin_if_valid<NameInfo>(
      engine, request, [&engine, request, pause](const auto& meeting, Instant now) {
        const Instant read_at = now + std::clamp(pause, 0ms, leases::kWidestLimits.max_wait);
        const auto step = [](const leases::Lease& lease, const client::Reply&) {
          NameInfo info = api::to_public(lease);
          if (client::leader_of(lease) == nullptr) info.holders.clear();
          return info;
        };
        engine.watcher().next(
            std::make_shared<client::Bookmark>(client::Bookmark{request, {}, {}, read_at}), read_at,
            api::expect<leases::Lease>(engine, meeting, step));
      });
}

Pending<WatchStep> watch_step(api::Engine& engine, const leases::ReadRange& range, Millis wait,
                              Millis interval, tidelock_call& call) {
  const auto stream = std::make_shared<nopaxos::StreamId>();
  call.when_abandoned([&engine, stream](Instant now) { engine.ranges().hurry(*stream, now); });
  wait = std::clamp(wait, 0ms, leases::kWidestLimits.max_wait);
  interval =
      interval > 0ms ? std::min(interval, leases::kWidestLimits.max_wait) : WatchOptions{}.interval;
  const auto start = [&engine, range, wait, interval, stream](const auto& meeting, Instant now) {
    const auto step = [](const leases::Piece& piece, const client::Reply&) {
      return WatchStep{api::changes_in(piece), piece.more};
    };
    *stream = engine.ranges().next(range, {.until = now + wait, .interval = interval}, now,
                                   api::expect<leases::Piece>(engine, meeting, step));
  };
  return api::begin_if_valid<WatchStep>(engine, leases::Request(range), start);
}

}  // namespace
}  // namespace tidelock::capi

const char* tidelock_version() { return TIDELOCK_RELEASE; }

int64_t tidelock_now() { return Clock::now().time_since_epoch().count(); }

tidelock_client* tidelock_open(const tidelock_options* options, char* error, size_t error_size) {
  try {
    if (!capi::has_known_size(options)) {
      throw Error(
          "the options have a size that this library does not know; start from "
          "TIDELOCK_OPTIONS_INIT");
    }
    const auto warnings = std::make_shared<capi::Warnings>();
    const api::Setup setup =
        capi::setup_from(options != nullptr ? *options : tidelock_options{}, warnings);
    const auto engine =
        std::make_shared<api::Engine>(setup.config, setup.settings, setup.key, setup.sources,
                                      client::Routes::kFollow, api::Callbacks::kInline);
    std::unique_ptr<tidelock_client> client(new tidelock_client{engine, warnings});
    engine->when_closed([warnings](Instant) { warnings->close(); });
    capi::remember_engine(engine);
    return client.release();
  } catch (const std::exception& failure) {
    std::ignore = std::snprintf(error, error_size, "%s", failure.what());
    return nullptr;
  }
}

tidelock_call* tidelock_close(tidelock_client* client) {
  const tidelock_call::Pointer call = tidelock_call::make(client->engine);
  client->engine->when_closed([call](Instant) { call->finish<capi::Done>(capi::Done{}); });
  client->engine->begin_closing();
  return call.get();
}

void tidelock_client_free(tidelock_client* client) {
  if (client == nullptr || client->engine->inherited()) return;
  const std::shared_ptr<api::Engine> engine = client->engine;
  delete client;
  capi::forget_engine(engine);
}

tidelock_call* tidelock_next_warning(tidelock_client* client) {
  const tidelock_call::Pointer call = tidelock_call::make(client->engine);
  call->when_abandoned([warnings = client->warnings, weak = std::weak_ptr(call)](Instant) {
    warnings->dismiss(weak.lock());
  });
  if (!client->engine->inherited()) client->warnings->await(call);
  return call.get();
}

tidelock_call* tidelock_acquire(tidelock_client* client, const char* name,
                                const tidelock_terms* terms) {
  return capi::claim_with(*client, terms, [&](LeaseOptions options, tidelock_call& call) {
    api::Engine& engine = *client->engine;
    if (options.wait == 0ms) return client->client.acquire(name, std::move(options));
    return api::acquire(engine, name, std::move(options), call.stopper());
  });
}

tidelock_call* tidelock_acquire_all(tidelock_client* client, const char* const* names, size_t count,
                                    const tidelock_terms* terms) {
  return capi::claim_with(*client, terms, [&](LeaseOptions options, tidelock_call&) {
    return client->client.acquire_all({names, names + count}, std::move(options));
  });
}

tidelock_call* tidelock_acquire_some(tidelock_client* client, const char* const* names,
                                     size_t count, size_t wanted, const tidelock_terms* terms) {
  return capi::claim_with(*client, terms, [&](LeaseOptions options, tidelock_call&) {
    return client->client.acquire_all({names, names + count}, std::move(options), wanted);
  });
}

tidelock_call* tidelock_redeem(tidelock_client* client, tidelock_handle ticket,
                               const tidelock_terms* terms) {
  return capi::claim_with(*client, terms, [&](LeaseOptions options, tidelock_call& call) {
    return api::redeem(*client->engine, capi::from_c(ticket), std::move(options), call.stopper());
  });
}

tidelock_call* tidelock_adopt(tidelock_client* client, tidelock_handle saved,
                              const tidelock_terms* terms) {
  return capi::claim_with(*client, terms, [&](LeaseOptions options, tidelock_call& call) {
    call.forbid_declining();  // A release would let a rival in.
    return api::adopt(*client->engine, capi::from_c(saved),
                      {.auto_renew = options.auto_renew, .if_held = std::move(options.if_held)},
                      call.stopper());
  });
}

tidelock_call* tidelock_preempt(tidelock_client* client, const char* name, const uint64_t* victim,
                                const tidelock_terms* terms) {
  const std::optional<Token> only = victim != nullptr ? std::optional(*victim) : std::nullopt;
  return capi::claim_with(*client, terms, [&](LeaseOptions options, tidelock_call& call) {
    return api::preempt(*client->engine, name, std::move(options), only, call.stopper());
  });
}

tidelock_call* tidelock_renew(tidelock_client* client, tidelock_handle lease, int64_t ttl_ms) {
  return capi::follow(client->engine, client->client.renew(capi::from_c(lease), Millis(ttl_ms)));
}

tidelock_call* tidelock_release(tidelock_client* client, tidelock_handle handle) {
  return capi::follow(client->engine, client->client.release(capi::from_c(handle)));
}

tidelock_call* tidelock_transfer(tidelock_client* client, tidelock_handle lease) {
  const tidelock_call::Pointer call = tidelock_call::make(client->engine);
  return capi::follow(call, api::transfer(*client->engine, capi::from_c(lease), call->stopper()));
}

tidelock_call* tidelock_revoke(tidelock_client* client, const char* name, const uint64_t* token,
                               const tidelock_condition* if_held) {
  const std::optional<Token> only = token != nullptr ? std::optional(*token) : std::nullopt;
  return capi::follow(client->engine, client->client.revoke(name, only, capi::from_c(if_held)));
}

tidelock_call* tidelock_hand_off(tidelock_client* client, tidelock_handle lease) {
  return capi::follow(client->engine, client->client.hand_off(capi::from_c(lease)));
}

tidelock_call* tidelock_set_value(tidelock_client* client, tidelock_handle lease, const char* value,
                                  size_t value_size, const tidelock_condition* if_held) {
  return capi::follow(client->engine,
                      client->client.set_value(capi::from_c(lease), {value, value + value_size},
                                               capi::from_c(if_held)));
}

tidelock_call* tidelock_cordon(tidelock_client* client, const char* name, const char* reason,
                               const tidelock_condition* if_held) {
  return capi::follow(client->engine, client->client.cordon(name, reason, capi::from_c(if_held)));
}

tidelock_call* tidelock_uncordon(tidelock_client* client, const char* name,
                                 const tidelock_condition* if_held) {
  return capi::follow(client->engine, client->client.uncordon(name, capi::from_c(if_held)));
}

tidelock_call* tidelock_observe(tidelock_client* client, const char* name, int64_t pause_ms) {
  return capi::follow(client->engine,
                      capi::observe_step(*client->engine, leases::Get{name}, Millis(pause_ms)));
}

tidelock_call* tidelock_get(tidelock_client* client, const char* name, uint64_t after) {
  return capi::follow(client->engine, client->client.get(name, after));
}

tidelock_call* tidelock_acquire_gang(tidelock_client* client, tidelock_handle lease,
                                     const char* const* names, size_t count, int64_t wait_ms,
                                     const tidelock_condition* if_held) {
  const tidelock_call::Pointer call = tidelock_call::make(client->engine);
  const auto unwanted = std::make_shared<bool>(false);
  call->when_abandoned([unwanted](Instant) { *unwanted = true; });
  return capi::follow(call, api::acquire_gang(*client->engine, api::to_wire(capi::from_c(lease)),
                                              {names, names + count},
                                              {Millis(wait_ms), capi::from_c(if_held)}, unwanted));
}

tidelock_call* tidelock_get_gang(tidelock_client* client, const char* name) {
  return capi::follow(client->engine, client->client.gang(name));
}

tidelock_call* tidelock_waiters(tidelock_client* client, const char* name, uint64_t after) {
  return capi::follow(client->engine, client->client.waiters(name, after));
}

tidelock_call* tidelock_list(tidelock_client* client, const char* prefix, const char* after) {
  return capi::follow(client->engine, client->client.list(prefix, after));
}

tidelock_call* tidelock_scan(tidelock_client* client, const char* prefix, const char* after) {
  return capi::follow(client->engine, client->client.scan(prefix, after));
}

tidelock_call* tidelock_validate(tidelock_client* client, const char* name, uint64_t token) {
  return capi::follow(client->engine, client->client.validate(name, token));
}

tidelock_call* tidelock_watch(tidelock_client* client, const char* prefix, uint64_t after,
                              int64_t wait_ms, int64_t interval_ms) {
  leases::ReadRange range{leases::Subject::kChanges, prefix};
  if (after != TIDELOCK_NEWEST) range.after = leases::position_of({after});
  const tidelock_call::Pointer call = tidelock_call::make(client->engine);
  return capi::follow(
      call, capi::watch_step(*client->engine, range, Millis(wait_ms), Millis(interval_ms), *call));
}

tidelock_call* tidelock_start_mirror(tidelock_client* client, const char* prefix) {
  return capi::follow(client->engine, client->client.mirror(prefix));
}
