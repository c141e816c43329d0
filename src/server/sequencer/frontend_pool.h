#pragma once

#include <deque>

#include "server/sequencer/frontend_thread.h"
#include "server/sequencer/placement.h"

namespace tidelock::server {

// A sequencer's frontends, and the threads that run them. It is for the sequencer's main thread.
class FrontendPool {
 public:
  FrontendPool(const Setup& setup, Bell& main_bell);

  [[nodiscard]] auto begin() { return frontends_.begin(); }
  [[nodiscard]] auto end() { return frontends_.end(); }
  [[nodiscard]] std::size_t size() const { return frontends_.size(); }
  [[nodiscard]] HostedFrontend& operator[](std::size_t number) { return frontends_[number]; }

  // Call it at each turn. A standby that begins to stamp is about to get every client at once.
  void follow_load(bool stamping, Instant now);

 private:
  std::deque<Bell> bells_;
  std::deque<HostedFrontend> frontends_;
  Placement placement_;
  bool stamping_ = false;
  std::deque<FrontendThread> threads_;
};

}  // namespace tidelock::server
