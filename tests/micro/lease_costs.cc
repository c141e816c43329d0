// Measures the lease machine alone, at the fleet's size and mix. It asserts nothing about speed.
// usage: ninja -C build lease_costs && build/lease_costs [BATCH [CLIENTS [NAME_PREFIX [LEASES]]]]
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "base/check.h"
#include "leases/machine/lease_machine.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

constexpr Duration kRequestInterval = 4us;  // So 250,000 operations a second.
constexpr std::size_t kRestoredAtOnce = 1 << 20;

std::size_t resident_bytes() {
  std::size_t mapped = 0;
  std::size_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * ::sysconf(_SC_PAGESIZE);
}

class Timings {
 public:
  void time(auto work) {
    const Instant start = std::chrono::steady_clock::now();
    work();
    micros_.push_back((std::chrono::steady_clock::now() - start) / 1.0us);
  }

  void report(std::string_view what, std::size_t requests = 0) {
    std::ranges::sort(micros_);
    const double total = std::reduce(micros_.begin(), micros_.end());
    const auto at = [&](double share) { return micros_[share * (micros_.size() - 1)]; };
    fmt::print(
        "{:17} {:6} calls {:7.1f} ms; us each: mean {:.1f}, p99 {:.0f}, p99.9 {:.0f}, max {:.0f}",
        what, micros_.size(), total / 1000, total / micros_.size(), at(0.99), at(0.999), at(1));
    if (requests > 0) {
      fmt::print("; {:.0f} ns a request, {:.0f} in the median batch",
                 1000 * total / micros_.size() / requests, 1000 * at(0.5) / requests);
    }
    fmt::print("\n");
    micros_.clear();
  }

 private:
  std::vector<double> micros_;
};

class Fleet : nopaxos::OutputSink {
 public:
  Fleet(std::size_t batch, std::size_t clients, Bytes prefix, std::size_t leases)
      : batch_(batch), prefix_(std::move(prefix)), names_(10 * leases), numbers_(clients) {
    Limits limits = kNewClusterLimits;
    limits.max_ttl = 24h;
    machine.configure(first_config(limits));
    machine.note_date(nopaxos::kDateOrigin + 20'000h);
    machine.resume_above(std::uint64_t{1} << 49);  // A cluster's tokens begin at its date.
    handles_.resize(leases + leases / 10);  // So that it is resident before memory is measured.
    handles_.clear();
    for (std::size_t i = 0; i < clients; ++i) send(RegisterFrom{{i}, {}, "\12\1\2\3"});
    timings.report("register");
  }

  void acquire() {
    const Millis ttl = 10min + Millis(random_() % 1'200'000);
    write(Acquire{name(), {}, {ttl, kExclusive, Bytes(random_() % 65, 'v')}});
  }

  void renew() { write(Renew{handles_[random_() % handles_.size()]}); }

  void one_of_the_mix() {
    const std::uint64_t kind = random_() % 100;
    if (kind < 84) return renew();
    if (kind < 89) return send(Get{name()});
    if (kind < 95) return acquire();
    Handle& handle = handles_[random_() % handles_.size()];
    const Handle released = std::exchange(handle, handles_.back());
    handles_.pop_back();
    write(Release{released});
  }

  // Reads a name that has this many holders.
  void read_shared(std::size_t holders) {
    const Bytes hot = name();
    for (std::size_t i = 0; i < holders; ++i) {
      write_as(i, Acquire{hot, {}, {10min, kShared, Bytes(48, 'v')}});
    }
    flush();
    timings = {};
    for (int i = 0; i < 100'000; ++i) send(Get{hot});
  }

  // Leases that all end a second from now, each with another client in the wait queue for it.
  void doom(std::size_t leases) {
    for (std::size_t i = 0; i < leases; ++i) {
      const Bytes doomed = name();
      write(Acquire{doomed, {}, {1s}});
      write(Acquire{doomed, {}, {1s}, 1min});
    }
  }
  // A fleet that restarts: this many leases end in no order, over as long as it takes to ask for
  // them.
  void doom_scattered(std::size_t leases) {
    const auto span = std::chrono::ceil<Millis>(kRequestInterval * leases + kMinTtl);
    for (std::size_t i = 0; i < leases; ++i) {
      const auto passed = std::chrono::floor<Millis>(kRequestInterval * i);
      write(Acquire{name(),
                    {},
                    {span + kMinTtl - passed + Millis(random_() % span.count()), kExclusive,
                     Bytes(random_() % 65, 'v')}});
    }
    flush();
    timings = {};
  }
  // Returns how long it takes to record the expiry of leases that all end at one moment.
  Duration expire_together(std::size_t leases) {
    flush();
    const std::size_t before = machine.census().leases;
    for (std::size_t i = 0; i < leases; ++i) {
      clock_ -= kRequestInterval;  // So that time stands still.
      write(Acquire{name(), {}, {100ms}});
    }
    flush();
    timings = {};
    const Duration end = clock_ + 100ms;
    while (machine.census().leases > before) tick();
    return clock_ - end;
  }
  // Queues this many behind one holder, and passes the lease down the whole queue.
  void serve_queue(std::size_t waiters) {
    const Bytes hot = fmt::format("{}line/{}", prefix_, waiters_.size());  // Nobody holds it yet.
    for (std::size_t i = 0; i <= waiters; ++i) write_as(i, Acquire{hot, {}, {1min}, 1min});
    flush();
    timings = {};
    for (std::size_t i = 0; i < waiters; ++i) {
      const std::size_t granted = handles_.size();
      write_as(i, Release{handles_.back()});
      write_as(i + 1, Confirm{waiters_[waiters_.size() - waiters + i]});
      flush();
      check(handles_.size() == granted + 1, "the next in line is served");
    }
  }
  void tick() {
    timings.time([&] { machine.execute(clock_ += 20ms, {}, *this); });
    replies_.clear();
  }

  LeaseMachine machine;
  Timings timings;

 private:
  Bytes name() { return prefix_ + std::to_string(random_() % names_); }

  void write(Operation operation) { write_as(random_(), std::move(operation)); }
  void write_as(std::size_t any, Operation operation) {
    const std::size_t client = any % numbers_.size();
    const RequestNumber number = ++numbers_[client];
    send(Write{{client + 1}, number, number.previous(), std::move(operation)});
  }

  void send(const Request& request) {
    bodies_.push_back(wire::encode(request));
    if (bodies_.size() >= batch_) flush();
  }
  void flush() {
    std::vector<nopaxos::Request> batch;
    for (const Bytes& body : bodies_) batch.push_back({{.credential = kOperator}, {1}, body});
    timings.time([&] { machine.execute(clock_ += kRequestInterval * batch_, batch, *this); });
    wire::decode_each<Result>(replies_, [&](const Result& result) {
      if (const auto* granted = std::get_if<Granted>(&result)) handles_.push_back({granted->token});
      if (const auto* queued = std::get_if<Queued>(&result)) waiters_.push_back({queued->waiter});
    });
    bodies_.clear();
    replies_.clear();
  }

  void emit(const nopaxos::Output& output) override {
    if (output.call != nopaxos::CallId{}) replies_.append(output.body);
  }

  std::size_t batch_;
  Bytes prefix_;
  std::size_t names_;
  std::mt19937_64 random_;
  std::vector<RequestNumber> numbers_;
  std::vector<Handle> handles_;
  std::vector<Handle> waiters_;
  std::vector<Bytes> bodies_;
  Bytes replies_;
  Duration clock_{};
};

void measure_snapshot(Fleet& fleet, std::size_t batch, std::size_t leases) {
  Timings timings;
  std::vector<Bytes> pieces(1);
  Bytes piece;
  fleet.machine.begin_snapshot();
  for (bool done = false; !done;) {
    for (std::size_t i = 0; i < batch; ++i) fleet.one_of_the_mix();
    piece.clear();
    timings.time([&] { done = fleet.machine.continue_snapshot(piece); });
    if (pieces.back().size() >= kRestoredAtOnce) pieces.emplace_back();
    pieces.back() += piece;
  }
  fleet.timings.report("mix, in snapshot", batch);
  timings.report("snapshot piece");

  const Duration expiring = fleet.expire_together(leases / 10);
  fleet.timings.report("mass expiry ticks");
  fmt::print("{} expiries were recorded in {:.2f} s of lease time\n", leases / 10, expiring / 1.0s);

  timings.time([&] { fleet.machine.reset(); });
  timings.report("reset");
  LeaseMachine restarted;
  for (const Bytes& next : pieces) {
    timings.time([&] { check(restarted.restore(next), "a snapshot can be restored"); });
  }
  timings.time([&] { check(restarted.finish_restore(), "the snapshot was whole"); });
  timings.report("restore piece");
  LeaseMachine skimmed;
  for (const Bytes& next : pieces) {
    timings.time([&] { check(skimmed.skim(next), "a snapshot can be skimmed"); });
  }
  timings.report("skim piece");
}

void measure(std::size_t batch, std::size_t clients, const Bytes& prefix, std::size_t leases) {
  Fleet fleet(batch, clients, prefix, leases);
  const std::size_t bytes_before = resident_bytes();
  while (fleet.machine.census().leases < leases) fleet.acquire();
  fleet.timings.report("acquires", batch);
  fmt::print("{} bytes a lease, with a value of 0 to 64; {} MB in all\n",
             (resident_bytes() - bytes_before) / leases, resident_bytes() >> 20);

  for (int i = 0; i < 2'000'000; ++i) fleet.renew();
  fleet.timings.report("renewals", batch);
  for (int i = 0; i < 2'000'000; ++i) fleet.one_of_the_mix();
  fleet.timings.report("the mix", batch);
  fleet.read_shared(std::min<std::size_t>(clients, 100));
  fleet.timings.report("gets, 100 holders", batch);

  fleet.doom_scattered(leases / 5);
  for (std::size_t i = 0; i < leases / 5; ++i) fleet.acquire();
  fleet.timings.report("acquire + expiry", batch);

  fleet.doom(12'000);
  fleet.timings.report("queueing", batch);
  for (int i = 0; i < 500'000; ++i) fleet.one_of_the_mix();
  fleet.timings.report("mix, in a die-off", batch);
  fleet.doom(12'000);
  fleet.timings.report("queueing", batch);
  for (int i = 0; i < 100; ++i) fleet.tick();
  fleet.timings.report("die-off, by ticks");

  for (const std::size_t waiters : {100, 1000, 10'000, 30'000}) {
    fleet.serve_queue(std::min(waiters, clients - 1));
    fleet.timings.report(fmt::format("line of {}", waiters));
  }

  measure_snapshot(fleet, batch, leases);
}

}  // namespace
}  // namespace tidelock::leases

int main(int argc, char** argv) {
  tidelock::leases::measure(
      argc > 1 ? std::stoul(argv[1]) : 10, argc > 2 ? std::stoul(argv[2]) : 30'400,
      argc > 3 ? argv[3] : "machine/", argc > 4 ? std::stoul(argv[4]) : 1'400'000);
}
