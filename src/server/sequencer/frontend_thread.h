#pragma once

#include <bitset>
#include <deque>
#include <thread>

#include "server/sequencer/hosted_frontend.h"

namespace tidelock::server {

// Runs whichever of a sequencer's frontends are assigned to it. With none, it sleeps.
class FrontendThread {
 public:
  // There is a bell for each thread.
  FrontendThread(std::uint8_t number, std::deque<HostedFrontend>& frontends,
                 std::deque<Bell>& bells);
  ~FrontendThread();

  [[nodiscard]] Duration time_worked() const { return worked_.load(std::memory_order_relaxed); }

 private:
  using Set = std::bitset<nopaxos::kMaxFrontendThreads>;

  void run(const std::stop_token& stop);
  void follow_assignments();
  [[nodiscard]] Set wait();  // Returns the frontends whose sockets have something.
  void serve(const Set& readable);

  const std::uint8_t number_;
  std::deque<HostedFrontend>& frontends_;
  std::deque<Bell>& bells_;
  Bell& bell_ = bells_[number_];
  net::Poller poller_;
  std::vector<std::uint8_t> ours_;  // The numbers of our frontends.
  std::atomic<Duration> worked_{};

  std::jthread thread_;
};

}  // namespace tidelock::server
