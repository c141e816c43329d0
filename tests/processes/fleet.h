// Clients that keep a lease each and make calls all the time, while a test changes the servers.
#pragma once

#include <atomic>
#include <deque>

#include "processes/running.h"

namespace tidelock::server {

// It fails the test if a call fails, or if a holder stops believing in its lease.
class Fleet {
 public:
  Fleet(const config::Path& config_file, std::size_t size) {
    for (std::size_t i = 0; i < size; ++i) {
      Client& client = clients_.emplace_back(ClientOptions{config_file, {}, 60s});
      const auto lapse = [i](Token, Standing standing) {
        EXPECT_NE(standing, Standing::kLost) << "client " << i;
      };
      leases_.push_back(client.acquire(fmt::format("held/{}", i), {.ttl = kTtl, .on_change = lapse})
                            .wait()
                            .value());
    }
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) call_once_each();
    });
  }

  // Returns once every lease would have ended without a renewal, and every client has called again.
  void outlast_the_ttl() const {
    std::this_thread::sleep_for(kTtl);
    await_more_calls();
  }

  void await_more_calls() const {
    const std::uint64_t before = rounds_;
    EXPECT_TRUE(eventually([&] { return rounds_ > before + 1; }));
  }

 private:
  static constexpr Millis kTtl = 4s;

  void call_once_each() {
    std::vector<Pending<Lease>> calls;
    calls.reserve(clients_.size());
    for (Client& client : clients_) {
      calls.push_back(client.acquire(fmt::format("job/{}/{}", rounds_.load(), calls.size())));
    }
    for (Pending<Lease>& call : calls) {
      const Result<Lease> lease = call.wait();
      EXPECT_TRUE(lease) << lease.failure().message;
    }
    for (const Lease& lease : leases_) EXPECT_TRUE(lease.safe());
    ++rounds_;
    std::this_thread::sleep_for(20ms);
  }

  std::deque<Client> clients_;
  std::vector<Lease> leases_;
  std::atomic<std::uint64_t> rounds_ = 0;
  std::jthread thread_;
};

}  // namespace tidelock::server
