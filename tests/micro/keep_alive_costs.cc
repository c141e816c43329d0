// Measures keep-alives against plain renewals, in the lease machine alone. It asserts nothing about
// speed.
// usage: ninja -C build keep_alive_costs && build/keep_alive_costs [CLIENTS [LEASES_OF_EACH]]
#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "base/check.h"
#include "leases/machine/lease_machine.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kBatch = 30;
constexpr Secret kSecret{7};

class Holders : nopaxos::OutputSink {
 public:
  Holders(std::size_t count, std::size_t each) : holders_(count), order_(count), each_(each) {
    machine_.configure(first_config({.max_leases = kHighestCountLimit,
                                     .max_waiters = kHighestCountLimit,
                                     .max_clients = kHighestCountLimit}));
    machine_.begin_session();
    std::iota(order_.begin(), order_.end(), 0);
    round([](Holder&) { return Register{}; });
  }

  // In turns, so that one client's rows lie far apart. Whoever finds its name taken waits.
  void acquire(auto name_of) {
    for (std::size_t i = 0; i < each_; ++i) {
      round([&](Holder& holder) {
        return holder.write(Acquire{name_of(holder.id.value, i), kSecret, {10min}, 1h});
      });
    }
  }
  void forget_tokens() {
    for (Holder& holder : holders_) holder.tokens.clear();
  }
  void send_plainly(std::string_view what, auto operation_for) {
    measure(what, [&] {
      for (std::size_t i = 0; i < each_; ++i) {
        round([&](Holder& holder) {
          return holder.write(operation_for(Handle{holder.tokens[i], kSecret}));
        });
      }
    });
  }
  void keep_alive(std::string_view what, SeatMask KeepAlive::*mask) {
    const auto naming = [&](Holder& holder, std::size_t first, std::size_t end, bool joins) {
      KeepAlive request{holder.id, ++beat_, holder.number};
      for (std::size_t i = first; i < std::min(end, each_); ++i) {
        add_seat(request.*mask, static_cast<Seat>(i));
        if (joins) request.joins.push_back({static_cast<Seat>(i), {holder.tokens[i], kSecret}});
      }
      return request;
    };
    measure(fmt::format("{}, joining", what), [&] {
      for (std::size_t i = 0; i < each_; i += kMaxJoins) {
        round([&](Holder& holder) { return naming(holder, i, i + kMaxJoins, true); });
      }
    });
    for (int again = 0; again < 3; ++again) {
      clock_ += 1s;
      for (Duration left = 1s; left > 0s; left -= 50ms) machine_.execute(clock_ - left, {}, *this);
      measure(what,
              [&] { round([&](Holder& holder) { return naming(holder, 0, each_, false); }); });
    }
  }

 private:
  struct Holder {
    ClientId id;
    RequestNumber number;
    std::vector<Token> tokens;

    Write write(Operation operation) {
      ++number;
      return {id, number, number.previous(), std::move(operation)};
    }
  };

  void measure(std::string_view what, auto work) {
    spent_ = {};
    bytes_ = kept_ = 0;
    work();
    const auto seats = static_cast<double>(holders_.size() * each_);
    check_eq(kept_, holders_.size() * each_, "every lease or place was kept");
    fmt::print("{:30} {:7.1f} ns and {:5.2f} bytes for each\n", what, spent_ / 1.0ns / seats,
               static_cast<double>(bytes_) / seats);
  }

  // One request from each client, in a random order.
  void round(auto request_of) {
    std::ranges::shuffle(order_, random_);
    for (std::size_t first = 0; first < order_.size(); first += kBatch) {
      std::vector<Bytes> bodies(std::min(kBatch, order_.size() - first));
      std::vector<nopaxos::Request> batch;
      for (Bytes& body : bodies) {
        const std::size_t who = order_[first + batch.size()];
        body = wire::encode<Request>(request_of(holders_[who]));
        batch.push_back({{{who}, kOperator}, {1}, body});
        bytes_ += body.size();
      }
      const Instant start = std::chrono::steady_clock::now();
      machine_.execute(clock_ += 1us, batch, *this);
      spent_ += std::chrono::steady_clock::now() - start;
      for (const auto& [who, body] : std::exchange(replies_, {})) note(holders_[who], body);
    }
  }

  void emit(const nopaxos::Output& output) override {
    if (output.call != nopaxos::CallId{}) replies_.emplace_back(output.connection.low, output.body);
  }

  void note(Holder& holder, ByteView body) {
    const Result result = wire::decode<Result>(body).value();
    if (const auto* registered = std::get_if<Registered>(&result)) holder.id = registered->client;
    if (const auto* granted = std::get_if<Granted>(&result))
      holder.tokens.push_back(granted->token);
    if (const auto* answer = std::get_if<KeptAlive>(&result)) kept_ += count_seats(answer->kept);
    const auto* queued = std::get_if<Queued>(&result);
    if (queued != nullptr && holder.tokens.size() < each_) holder.tokens.push_back(queued->waiter);
    if (queued != nullptr || std::holds_alternative<Renewed>(result)) ++kept_;
  }

  LeaseMachine machine_;
  std::vector<Holder> holders_;
  std::vector<std::size_t> order_;
  std::size_t each_;
  std::mt19937_64 random_{1};
  Duration clock_{};
  Beat beat_;
  std::vector<std::pair<std::size_t, Bytes>> replies_;
  Duration spent_{};
  std::size_t bytes_ = 0;
  std::size_t kept_ = 0;
};

void measure_all(std::size_t clients, std::size_t each) {
  Holders holders(clients, each);
  holders.acquire([](auto client, auto i) { return fmt::format("job/{}/{}", client, i); });
  holders.send_plainly("Renew", [](Handle lease) { return Renew{lease}; });
  holders.keep_alive("KeepAlive of leases", &KeepAlive::leases);
  if (clients * each > 1'000'000) return;
  holders.forget_tokens();
  holders.acquire(
      [&](auto client, auto i) { return fmt::format("job/{}/{}", client % clients + 1, i); });
  holders.send_plainly("Confirm", [](Handle waiter) { return Confirm{waiter}; });
  holders.keep_alive("KeepAlive of places", &KeepAlive::waiters);
}

}  // namespace
}  // namespace tidelock::leases

int main(int argc, char** argv) {
  const std::size_t clients = argc > 1 ? std::stoul(argv[1]) : 30'000;
  const std::size_t each = argc > 2 ? std::stoul(argv[2]) : 33;
  tidelock::leases::measure_all(clients, std::min(each, tidelock::leases::kSeats));
}
