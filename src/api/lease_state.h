#pragma once

#include <atomic>
#include <memory>

#include "api/engine.h"

namespace tidelock::detail {

// What is behind a Lease. `holding` is part of the engine's core, and is touched only through it.
struct LeaseState {
  LeaseState(std::shared_ptr<api::Engine> its_engine, std::shared_ptr<client::Holding> its_holding)
      : engine(std::move(its_engine)), holding(std::move(its_holding)), handle(holding->handle()) {
    engine->holdings().insert(holding.get());
  }
  LeaseState(const LeaseState&) = delete;
  LeaseState& operator=(const LeaseState&) = delete;
  ~LeaseState();

  std::shared_ptr<api::Engine> engine;
  std::shared_ptr<client::Holding> holding;
  leases::Handle handle;
  std::atomic<bool> detached = false;
};

}  // namespace tidelock::detail
