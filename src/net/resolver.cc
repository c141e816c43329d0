#include "net/resolver.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "base/background_thread.h"
#include "base/error.h"
#include "net/entropy.h"
#include "net/fork_detector.h"

namespace tidelock::net {
namespace {

constexpr int kFirstRetriesPerInterval = 16;
constexpr int kIntervalsOfRest = 30;

// So that a fleet that started together does not ask together.
Duration jittered(Duration delay) {
  return delay * 3 / 4 + delay * static_cast<int>(system_entropy() % 512) / 1024;
}

void run_detached(std::function<void()> work) { start_background_thread(std::move(work)).detach(); }

}  // namespace

// What the Resolver has in common with its threads, which may outlive it.
struct Resolver::Shared {
  struct Host {
    Found found;         // With port zero.
    bool wanted = true;  // If not, its thread ends.
  };

  void keep_looking_up(const HostPort& name, Host& host);
  [[nodiscard]] Found look_up(const HostPort& name) const;
  void publish(Host& host, Found latest);

  const Options options;
  ForkDetector fork{};
  std::atomic<std::uint64_t> version = 0;  // Counts changes to any Host::found.

  std::mutex mutex;  // Guards the rest.
  std::condition_variable changed;
  std::map<std::string, std::shared_ptr<Host>> hosts;
  bool rests = false;
};

void Resolver::Shared::keep_looking_up(const HostPort& name, Host& host) {
  ::pthread_setname_np(::pthread_self(), "resolver");
  const Duration first_retry = options.interval / kFirstRetriesPerInterval;
  for (Duration retry = first_retry;;) {
    Found latest = look_up(name);
    const bool failed = latest.addresses.empty();
    const Duration delay = jittered(failed ? retry : options.interval);
    retry = failed ? std::min(2 * retry, options.interval) : first_retry;

    std::unique_lock lock(mutex);
    if (host.wanted) publish(host, std::move(latest));
    const auto rest_ends = std::chrono::steady_clock::now() + delay * kIntervalsOfRest;
    const auto is_unwanted = [&] { return !host.wanted; };
    if (changed.wait_for(lock, delay, is_unwanted)) return;
    // A brief failover ends before the wait does, and so costs a fleet no lookups.
    while (!failed && rests &&
           changed.wait_until(lock, rest_ends, [&] { return !rests || !host.wanted; })) {
      if (changed.wait_for(lock, jittered(first_retry * 4 / 5), is_unwanted)) return;
    }
  }
}

Resolver::Found Resolver::Shared::look_up(const HostPort& name) const {
  try {
    return {.addresses = options.look_up(name)};
  } catch (const Error& error) {
    return {.failure = error.what()};
  }
}

void Resolver::Shared::publish(Host& host, Found latest) {
  if (latest.addresses.empty()) latest.addresses = host.found.addresses;
  if (latest == host.found) return;
  host.found = std::move(latest);
  ++version;
  changed.notify_all();
  if (options.wake) options.wake();
}

Resolver::Resolver(std::vector<HostPort> names, Options options)
    : shared_(new Shared{.options = std::move(options)}) {
  set_names(std::move(names));
}

// A forked child has none of the threads, and one of them may have held the mutex.
Resolver::~Resolver() {
  if (!shared_->fork.in_child()) set_names({});
}

void Resolver::set_names(std::vector<HostPort> names) {
  names_ = std::move(names);
  {
    const std::scoped_lock lock(shared_->mutex);
    std::erase_if(shared_->hosts, [&](const auto& entry) {
      entry.second->wanted = std::ranges::count(names_, entry.first, &HostPort::host) > 0;
      return !entry.second->wanted;
    });
    for (const HostPort& name : names_) {
      if (name.literal() || shared_->hosts.contains(name.host())) continue;
      const auto host = shared_->hosts[name.host()] = std::make_shared<Shared::Host>();
      run_detached([shared = shared_, any_port = name.with_port(0), host] {
        shared->keep_looking_up(any_port, *host);
      });
    }
    shared_->changed.notify_all();
  }
  take_news();
}

void Resolver::rest(bool rests) {
  if (std::exchange(rests_, rests) == rests) return;
  const std::scoped_lock lock(shared_->mutex);
  shared_->rests = rests;
  shared_->changed.notify_all();
}

bool Resolver::poll() { return shared_->version != version_ && take_news(); }

bool Resolver::take_news() {
  const std::scoped_lock lock(shared_->mutex);
  version_ = shared_->version;
  std::vector<Found> latest;
  for (const HostPort& name : names_) {
    const std::optional<Address>& literal = name.literal();
    Found& found =
        latest.emplace_back(literal ? Found{{*literal}} : shared_->hosts.at(name.host())->found);
    for (Address& address : found.addresses) address = address.with_port(name.port());
  }
  return std::exchange(found_, latest) != latest;
}

void Resolver::await_first_lookups(Duration timeout) {
  {
    std::unique_lock lock(shared_->mutex);
    shared_->changed.wait_for(lock, timeout, [&] {
      return std::ranges::all_of(shared_->hosts,
                                 [](auto& host) { return host.second->found != Found{}; });
    });
  }
  poll();
}

std::vector<Address> Resolver::all_addresses() const {
  std::vector<Address> all;
  for (const Found& found : found_) {
    for (const Address& address : found.addresses) {
      if (std::ranges::count(all, address) == 0) all.push_back(address);
    }
  }
  return all;
}

std::vector<std::string> Resolver::failures() const { return explain(/*with_pending=*/false); }

std::vector<std::string> Resolver::problems() const { return explain(/*with_pending=*/true); }

std::vector<std::string> Resolver::explain(bool with_pending) const {
  std::vector<std::string> lines;
  for (std::size_t i = 0; i < names_.size(); ++i) {
    const std::string line =
        with_pending && found_[i] == Found{}
            ? fmt::format("no name server has answered for \"{}\"", names_[i].host())
            : found_[i].failure;
    if (!line.empty() && std::ranges::count(lines, line) == 0) lines.push_back(line);
  }
  return lines;
}

}  // namespace tidelock::net
