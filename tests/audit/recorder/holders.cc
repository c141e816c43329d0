#include "audit/recorder/holders.h"

#include <csignal>
#include <list>
#include <thread>

#include "tidelock/client.h"

namespace tidelock::audit {
namespace {

using namespace std::chrono_literals;

constexpr Millis kHolderTtl = 3s;
constexpr Millis kValiditySampleInterval = 20ms;

class WatchedLease {
 public:
  WatchedLease(Record identity, Lease lease, History& history)
      : identity_(std::move(identity)), lease_(std::move(lease)), history_(history) {}

  void sample(bool last) {
    if (lost_) return;
    const Clock::time_point until = lease_.safe_until();
    lost_ = lease_.standing() == Standing::kLost;
    if (until == std::exchange(until_, until) && !lost_ && !last) return;
    const std::int64_t at = now();
    Record record = identity_;
    record.update({{"op", lost_ ? "lost" : "held"},
                   {"safe_until", nanoseconds(until)},
                   {"sent", at},
                   {"ended", at}});
    history_.add(record);
  }

 private:
  Record identity_;
  Lease lease_;
  History& history_;
  Clock::time_point until_;
  bool lost_ = false;
};

}  // namespace

void hold_leases(const std::filesystem::path& config_file, const Holding& holding,
                 History& history) {
  const sigset_t stop = block_sigterm();
  std::list<Client> clients;
  std::list<WatchedLease> leases;
  while (std::ssize(clients) < holding.clients) {
    Client& client = clients.emplace_back(ClientOptions{.config_file = config_file});
    std::list<std::pair<std::string, Pending<Lease>>> asked;
    while (std::ssize(asked) < holding.leases_each) {
      const std::string name = kHeld + history.unique_word();
      asked.emplace_back(name, client.acquire(name, {.ttl = kHolderTtl}));
    }
    for (auto& [name, pending] : asked) {
      const Record identity{
          {"name", name}, {"client", holding.author}, {"ttl_ms", kHolderTtl.count()}};
      leases.emplace_back(identity, pending.wait().value(), history);
    }
    // So that some client's renewal is always due.
    if (holding.clients > 1) std::this_thread::sleep_for(kHolderTtl / 3 / holding.clients);
  }
  const timespec interval{.tv_nsec = std::chrono::nanoseconds(kValiditySampleInterval).count()};
  for (bool last = false; !last;) {
    last = ::sigtimedwait(&stop, nullptr, &interval) > 0;
    for (WatchedLease& lease : leases) lease.sample(last);
  }
}

}  // namespace tidelock::audit
