#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <random>
#include <utility>
#include <vector>

#include "leases/operations/operations.h"
#include "protocol/batch.h"

namespace tidelock::leases {

// Clients that make every kind of request, on names that often collide. What they ask depends on
// the seed and on the kinds of their answers, but never on the value of a token.
class MixedFleet {
 public:
  struct Shape {
    std::uint64_t names = 300;
    std::uint64_t rare_in = 12;  // One request in so many needs all the lanes.
    Quota team{};                // A third of the clients are that principal's.
  };
  struct Ask {
    nopaxos::Caller caller;
    Request request;
    std::size_t runner = 0;
    Bytes name{};
    Secret secret{};  // Of whatever claim it is given.
  };

  MixedFleet(std::uint64_t seed, const Shape& shape) : random_(seed), shape_(shape) {}

  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }
  // Until then, each request must be answered before the next is drawn.
  [[nodiscard]] bool is_ready() const { return runners_.size() == kRunners; }
  Ask next();
  Ask next_read(bool of_one_name);
  void take(const Ask& ask, const Result& result);

 private:
  static constexpr std::size_t kRunners = 24;

  struct Stake {
    Bytes name;
    Handle handle;
  };
  struct Runner {
    nopaxos::Caller caller;
    ClientId id;
    RequestNumber number{};
    Beat beat{};
    std::vector<Stake> stakes{};
  };

  Bytes name() { return fmt::format("n/{}", below(1 + below(shape_.names))); }
  Terms terms();
  Stake stake(const Runner& runner);
  Operation usual_operation(Ask& ask);
  Operation rare_operation(Ask& ask);
  GangStep gang_step(Ask& ask);
  RecordWrite record_write();
  KeepAlive keep_alive(Runner& runner);
  Ask join();

  std::mt19937_64 random_;
  Shape shape_;
  std::optional<nopaxos::Credential> team_;
  std::vector<Runner> runners_;
  std::vector<GangStep> steps_;  // The last is next.
  std::size_t gangs_runner_ = 0;
  std::vector<Ask> recent_;  // Some are sent again.
};

}  // namespace tidelock::leases
