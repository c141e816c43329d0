// Measures the lease machine alone, at the fleet's size and mix. It asserts nothing about speed.
// usage: ninja -C build lease_costs && build/lease_costs [CLIENTS [NAME_PREFIX]]
#include <fmt/core.h>
#include <malloc.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "base/check.h"
#include "leases/lease_machine.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kLeases = 1'400'000;
constexpr std::size_t kBatch = 20;
constexpr Duration kBatchInterval = 80us;  // So 250,000 operations a second.

class Timings {
 public:
  void time(auto work) {
    const Instant start = std::chrono::steady_clock::now();
    work();
    micros_.push_back((std::chrono::steady_clock::now() - start) / 1.0us);
  }

  void report(std::string_view what) {
    std::ranges::sort(micros_);
    const double total = std::reduce(micros_.begin(), micros_.end());
    const auto at = [&](double share) { return micros_[share * (micros_.size() - 1)]; };
    fmt::print(
        "{:17} {:6} calls {:7.1f} ms; us each: mean {:.1f}, p99 {:.0f}, p99.9 {:.0f}, max {:.0f}\n",
        what, micros_.size(), total / 1000, total / micros_.size(), at(0.99), at(0.999), at(1));
    micros_.clear();
  }

 private:
  std::vector<double> micros_;
};

class Fleet : nopaxos::OutputSink {
 public:
  Fleet(std::size_t clients, Bytes prefix) : prefix_(std::move(prefix)), numbers_(clients) {
    handles_.reserve(2 * kLeases);
    for (std::size_t i = 0; i < clients; ++i) send(Register{{i}});
    timings.report("register");
  }

  void acquire() {
    const Millis ttl = 10min + Millis(random_() % 1'200'000);
    write(Acquire{name(), {}, {ttl, kExclusive, Bytes(random_() % 65, 'v')}});
  }

  void one_of_the_mix() {
    const std::uint64_t kind = random_() % 100;
    Handle& handle = handles_[random_() % handles_.size()];
    if (kind < 84) return write(Renew{handle});
    if (kind < 89) return send(Get{name()});
    if (kind < 95) return acquire();
    const Handle released = std::exchange(handle, handles_.back());
    handles_.pop_back();
    write(Release{released});
  }

  // Leases that all end a second from now, each with another client in line for it.
  void doom(std::size_t leases) {
    for (std::size_t i = 0; i < leases; ++i) {
      const Bytes doomed = name();
      write(Acquire{doomed, {}, {1s}});
      write(Acquire{doomed, {}, {1s}, 1min});
    }
  }
  void tick() {
    timings.time([&] { machine.execute(clock_ += 20ms, {}, *this); });
    replies_.clear();
  }

  LeaseMachine machine;
  Timings timings;

 private:
  Bytes name() { return prefix_ + std::to_string(random_() % (10 * kLeases)); }

  void write(Operation operation) {
    const std::size_t client = random_() % numbers_.size();
    const RequestNumber number = ++numbers_[client];
    send(Write{{client + 1}, number, number.previous(), std::move(operation)});
  }

  void send(const Request& request) {
    bodies_.push_back(wire::encode(request));
    if (bodies_.size() < kBatch) return;
    std::vector<nopaxos::Request> batch;
    for (const Bytes& body : bodies_) batch.push_back({{.credential = kOperator}, {1}, body});
    timings.time([&] { machine.execute(clock_ += kBatchInterval, batch, *this); });
    wire::decode_each<Result>(replies_, [&](const Result& result) {
      if (const auto* granted = std::get_if<Granted>(&result)) handles_.push_back({granted->token});
    });
    bodies_.clear();
    replies_.clear();
  }

  void emit(const nopaxos::Output& output) override {
    if (output.call != nopaxos::CallId{}) replies_.append(output.body);
  }

  Bytes prefix_;
  std::mt19937_64 random_;
  std::vector<RequestNumber> numbers_;
  std::vector<Handle> handles_;
  std::vector<Bytes> bodies_;
  Bytes replies_;
  Duration clock_{};
};

void measure(std::size_t clients, const Bytes& prefix) {
  Fleet fleet(clients, prefix);
  const std::size_t heap_before = mallinfo2().uordblks;
  while (fleet.machine.census().leases < kLeases) fleet.acquire();
  fleet.timings.report("20 acquires");
  fmt::print("{} bytes a lease, with a value of 0 to 64\n",
             (mallinfo2().uordblks - heap_before) / kLeases);

  for (int i = 0; i < 2'000'000; ++i) fleet.one_of_the_mix();
  fleet.timings.report("20 of the mix");

  fleet.doom(12'000);
  fleet.timings.report("20 that queue");
  for (int i = 0; i < 500'000; ++i) fleet.one_of_the_mix();
  fleet.timings.report("20, in a die-off");
  fleet.doom(12'000);
  fleet.timings.report("20 that queue");
  for (int i = 0; i < 100; ++i) fleet.tick();
  fleet.timings.report("die-off, by ticks");

  Timings timings;
  std::vector<Bytes> pieces;
  fleet.machine.begin_snapshot();
  for (bool done = false; !done;) {
    for (std::size_t i = 0; i < kBatch; ++i) fleet.one_of_the_mix();
    Bytes& piece = pieces.emplace_back();
    timings.time([&] { done = fleet.machine.continue_snapshot(piece); });
  }
  fleet.timings.report("20, in snapshot");
  timings.report("snapshot piece");

  fmt::print("{} MiB of heap, in use or not\n", mallinfo2().arena >> 20);
  timings.time([&] { fleet.machine.reset(); });
  timings.report("reset");
  for (const Bytes& piece : pieces) {
    timings.time([&] { check(fleet.machine.restore(piece), "a snapshot can be restored"); });
  }
  timings.report("restore piece");
  fmt::print("{} MiB of heap, in use or not\n", mallinfo2().arena >> 20);
}

}  // namespace
}  // namespace tidelock::leases

int main(int argc, char** argv) {
  tidelock::leases::measure(argc > 1 ? std::stoul(argv[1]) : 30'400,
                            argc > 2 ? argv[2] : "machine/");
}
