// A lease machine with clients, and a stopwatch on each request and each tick.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "leases/admission/cost.h"
#include "leases/machine/lease_machine.h"
#include "wire/codec.h"

namespace tidelock::leases {

// Every run of a scenario does the same calls. So the least time for each call over several runs
// is the machine's own, without what other programs and interrupts added.
class Stopwatch {
 public:
  struct Case {
    std::vector<double> micros;
    std::size_t next = 0;
    std::uint32_t cost = 0;  // What cost_of() charges. Zero for a tick.
  };

  void note(const std::string& what, double micros, std::uint32_t cost) {
    if (!cases_.contains(what)) order_.push_back(what);
    Case& timed = cases_[what];
    if (timed.next == timed.micros.size()) timed.micros.push_back(micros);
    timed.micros[timed.next] = std::min(timed.micros[timed.next], micros);
    ++timed.next;
    timed.cost = std::max(timed.cost, cost);
  }
  void next_run() {
    for (auto& [what, timed] : cases_) timed.next = 0;
  }

  void report() {
    for (const std::string& what : order_) {
      Case& timed = cases_[what];
      std::ranges::sort(timed.micros);
      fmt::print("{:66} {:8.1f} {:8.1f} {:>5}\n", what, timed.micros[timed.micros.size() / 2],
                 timed.micros.back(), timed.cost > 0 ? std::to_string(timed.cost) : "tick");
    }
  }

 private:
  std::map<std::string, Case> cases_;
  std::vector<std::string> order_;
};

class Rig : nopaxos::OutputSink {
 public:
  Rig(Stopwatch& stopwatch, std::size_t clients) : stopwatch_(stopwatch), numbers_(clients) {
    for (std::size_t i = 0; i < clients; ++i) send(Register{{i}});
  }

  // Each of these times what it does if `what` is not empty.
  Result send(const Request& request, const std::string& what = {}) {
    const Bytes body = wire::encode(request);
    const nopaxos::Request call{{.credential = kOperator}, {1}, body};
    execute({&call, 1}, what, what.empty() ? 0 : cost_of(body));
    return wire::decode<Result>(reply_).value();
  }
  Result write(std::size_t client, Operation operation, const std::string& what = {}) {
    const RequestNumber number = ++numbers_[client];
    return send(Write{{client + 1}, number, number.previous(), std::move(operation)}, what);
  }
  void pass(Duration time, const std::string& what = {}) {
    for (const Duration end = clock + time; clock < end;) {
      clock = std::min<Duration>(end, clock + 20ms);
      execute({}, what, 0);
    }
  }

  LeaseMachine machine{{.max_ttl = 24h}};
  Duration clock{};

 private:
  void execute(std::span<const nopaxos::Request> batch, const std::string& what,
               std::uint32_t cost) {
    const Instant start = std::chrono::steady_clock::now();
    machine.execute(clock, batch, *this);
    const double micros = (std::chrono::steady_clock::now() - start) / 1.0us;
    if (!what.empty()) stopwatch_.note(what, micros, cost);
  }
  void emit(const nopaxos::Output& output) override {
    if (output.call != nopaxos::CallId{}) reply_ = output.body;
  }

  Stopwatch& stopwatch_;
  std::vector<RequestNumber> numbers_;
  Bytes reply_;
};

}  // namespace tidelock::leases
