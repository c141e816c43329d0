// The order in which one loop takes the steps of its TLS handshakes.
#pragma once

#include <absl/functional/any_invocable.h>
#include <boost/asio/io_context.hpp>

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "base/bytes.h"

namespace tidelock::http {

// A step can take milliseconds, so a loop takes one between two looks at its sockets. Handshakes
// that have begun go first, since their signatures are wasted unless they finish. Of the others,
// every second one is the newest, whose client is surely still waiting. The rest are the oldest of
// each host in turn, so that none starves. See journal/bugs/a-crowd-never-got-back-in.md.
class HandshakeQueue {
 public:
  using Step = absl::AnyInvocable<bool()>;  // False if its connection has closed meanwhile.

  explicit HandshakeQueue(boost::asio::io_context& io) : io_(io) {}

  void add(const Bytes& host, bool has_begun, Step step);

 private:
  class Steps {
   public:
    [[nodiscard]] bool empty() const { return by_arrival_.empty(); }
    void add(const Bytes& host, Step step);
    // Each runs steps until one has an open connection. Closed connections use up no turn, or they
    // could pile up here faster than they left.
    void run_newest();
    void run_next_hosts_oldest();

   private:
    using ByArrival = std::map<std::uint64_t, std::pair<Bytes, Step>>;

    bool run(ByArrival::iterator step);

    ByArrival by_arrival_;
    std::set<std::pair<Bytes, std::uint64_t>> by_host_;
    std::uint64_t arrivals_ = 0;
    Bytes last_host_;
  };

  [[nodiscard]] bool empty() const { return begun_.empty() && new_.empty(); }
  void take_step();

  boost::asio::io_context& io_;
  Steps begun_;
  Steps new_;
  int begun_in_a_row_ = 0;
  bool newest_is_next_ = false;
};

}  // namespace tidelock::http
