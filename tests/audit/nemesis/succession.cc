#include "audit/nemesis/succession.h"

#include <csignal>
#include <list>
#include <thread>

#include "base/error.h"
#include "server/process/process.h"
#include "tidelock/client.h"

namespace tidelock::audit {
namespace {

using namespace std::chrono_literals;

constexpr Millis kTtl = 3s;
constexpr Millis kLongestWait = 60s;

// The gaps between these answers are the outages, as this client feels them. It renews a lease that
// has ended, since a renewal is as urgent as a waiter's confirmation. A read would wait in a burst.
void probe(Client& client, Handle ended, const std::string& name, History& history,
           const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const auto renewed = client.renew(ended).wait();
    if (!renewed && renewed.failure().code == Failure::Code::kGone) {
      const std::int64_t at = now();
      history.add({{"op", "answered"}, {"name", name}, {"sent", at}, {"ended", at}});
    }
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace

void time_a_succession(const Succession& succession, History& history) {
  const std::string name = "passed/" + history.unique_word();
  Client holder({.config_file = succession.config_file, .retry_for = kLongestWait});
  Client heir({.config_file = succession.config_file});
  const Handle ended = holder.acquire(name, {}).wait().value().detach();
  holder.release(ended).wait().value();
  Lease lease = holder.acquire(name, {.ttl = kTtl, .auto_renew = false}).wait().value();
  const auto await_line = [&](unsigned length) {
    const auto limit = Clock::now() + kLongestWait;
    while (holder.get(name).wait().value().waiter_count < length) {
      if (Clock::now() > limit) throw Error("the waiters did not join the line");
      lease.renew().wait().value();
      std::this_thread::sleep_for(20ms);
    }
  };

  std::list<server::Tether> tethers;
  std::vector<server::Process> doomed;
  const server::Launch waiter{succession.program,
                              {"acquire", name, "--wait", "1h", "--config", succession.config_file},
                              "/dev/null"};
  while (doomed.size() < succession.dead_waiters) {
    doomed.push_back(server::Process::spawn(waiter, tethers.emplace_back()));
  }
  await_line(succession.dead_waiters);
  Pending<Lease> turn = heir.acquire(name, {.wait = kLongestWait});
  await_line(succession.dead_waiters + 1);

  Record record{{"op", "succession"}, {"name", name}, {"waiter_count", succession.dead_waiters}};
  const std::jthread prober(
      [&](const std::stop_token& stop) { probe(heir, ended, name, history, stop); });
  lease.renew().wait().value();
  const Clock::time_point renewed = Clock::now();
  record.update({{"sent", nanoseconds(renewed)}, {"ttl_ms", kTtl.count()}});
  record["safe_until"] = nanoseconds(lease.safe_until());
  std::ignore = lease.detach();

  // The waiters die as late as they can, when the wait queue has had no time to notice.
  const std::jthread killer([&] {
    std::this_thread::sleep_for(renewed + kTtl - 500ms - Clock::now());
    for (const server::Process& process : doomed) process.signal(SIGKILL);
  });
  const std::jthread troubler(succession.meanwhile);
  Result<Lease> inherited = turn.wait();
  record.update({{"ended", now()}, {"token", inherited ? inherited->token() : 0}});
  history.add(record);
}

}  // namespace tidelock::audit
