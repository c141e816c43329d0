#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "net/host_port.h"

namespace tidelock::net {

// Keeps the addresses of some DNS names up to date, so that its owner never waits for a name
// server.
//
// Each host is looked up again and again on a thread of its own, so a slow one delays no other. An
// IP address needs no thread. A failed lookup leaves the host's last addresses in use, so an outage
// of DNS is no outage of ours. Use the Resolver itself from one thread at a time.
class Resolver {
 public:
  struct Options {
    // Between lookups of one host, give or take a random quarter. After a failure the next comes
    // sooner, with exponential backoff.
    Duration interval = 10s;
    // Called on another thread when poll() has news, but never once the Resolver is destroyed. It
    // must not block or use the Resolver.
    std::function<void()> wake;
    // Throws Error. It may outlive the Resolver.
    std::function<std::vector<Address>(const HostPort&)> look_up = &HostPort::resolve_all;
  };

  Resolver(std::vector<HostPort> names, Options options);
  Resolver(const Resolver&) = delete;
  Resolver& operator=(const Resolver&) = delete;
  ~Resolver();  // Does not wait for a lookup to end.

  // A host that was on the list before keeps its addresses.
  void set_names(std::vector<HostPort> names);
  // While its owner has no use for news, a host that resolves is looked up 30 times as seldom. A
  // lookup that is overdue follows within a sixteenth of the interval, if the rest stays over.
  void rest(bool rests);
  // Takes in what the threads have found. True if that changed what the functions below return.
  // With no news it costs one atomic load.
  bool poll();
  // Waits until each host has been looked up once, but for at most `timeout`. Then it polls.
  void await_first_lookups(Duration timeout);

  [[nodiscard]] const std::vector<HostPort>& names() const { return names_; }
  // Of names()[index], as HostPort::resolve_all() gives them. Empty if it has never resolved.
  [[nodiscard]] const std::vector<Address>& addresses(std::size_t index) const {
    return found_[index].addresses;
  }
  [[nodiscard]] std::vector<Address> all_addresses()
      const;  // In the order of the names, each once.
  // For a person: a line for each host whose last lookup failed.
  [[nodiscard]] std::vector<std::string> failures() const;
  // The same, and a line for each host whose first lookup has not ended.
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  struct Found {
    std::vector<Address> addresses;
    std::string failure;  // Of the last lookup. Both are empty until the first one ends.

    friend bool operator==(const Found&, const Found&) = default;
  };
  struct Shared;

  bool take_news();
  [[nodiscard]] std::vector<std::string> explain(bool with_pending) const;

  std::vector<HostPort> names_;
  std::vector<Found> found_;  // For each of names_.
  std::uint64_t version_ = 0;
  bool rests_ = false;
  std::shared_ptr<Shared> shared_;
};

}  // namespace tidelock::net
