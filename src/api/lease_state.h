#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "api/engine.h"
#include "api/lease_fence.h"

namespace tidelock::detail {

// How a lease was given up, and whether it still needs its release. Part of the engine's core.
struct Disposal {
  enum class Way : std::uint8_t { kRelease, kTransfer, kHandOff, kDetach };

  std::optional<Way> left_by;  // A hand-off or a detachment has left it to whoever has its handle.
  int transfers = 0;           // Those under way, which a release must not overtake.
  bool done = false;           // It was left or transferred, or its release has begun.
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
