#pragma once

#include <memory>

#include "api/engine.h"
#include "api/lease_fence.h"

namespace tidelock::detail {

// How a lease was given up, and whether it still needs its release. Part of the engine's core.
struct Disposal {
  int transfers = 0;  // Those under way, which a release must not overtake.
  int hand_offs = 0;  // Those that took effect, or may yet.
  bool detached = false;
  bool done = false;  // Its destruction must release nothing.
  bool destroyed = false;
};

// What is behind a Lease. `holding` is part of the engine's core, and is touched only through it.
struct LeaseState {
  LeaseState(std::shared_ptr<api::Engine> its_engine, std::shared_ptr<client::Holding> its_holding)
      : engine(std::move(its_engine)),
        holding(std::move(its_holding)),
        handle(holding->handle()),
        ttl(holding->ttl()) {
    engine->holdings().insert(holding.get());
  }
  LeaseState(const LeaseState&) = delete;
  LeaseState& operator=(const LeaseState&) = delete;
  ~LeaseState();

  std::shared_ptr<api::Engine> engine;
  std::shared_ptr<client::Holding> holding;
  leases::Handle handle;
  Millis ttl;
  std::shared_ptr<Disposal> disposal = std::make_shared<Disposal>();
  std::shared_ptr<api::Fence> fence;  // Null until one is asked for. Part of the core too.
  bool released_when_destroyed = true;
};

}  // namespace tidelock::detail
