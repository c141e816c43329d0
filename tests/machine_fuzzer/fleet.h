#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "leases/admission/gang_names.h"
#include "leases/machine/state.h"
#include "mix.h"
#include "slot.h"

namespace tidelock::leases::fuzzer {

// A handle that some runner has been given.
struct Stake {
  enum class Kind : std::uint8_t { kLease, kWaiter, kTicket, kAdoption };
  enum class Gang : std::uint8_t { kNone, kAsked, kGranted, kEnded };

  Bytes name;
  Handle handle;
  Kind kind = Kind::kLease;
  std::size_t runner = 0;
  Millis ttl{};
  std::uint16_t limit = kExclusive;
  bool has_ended = false;

  Gang gang = Gang::kNone;
  std::vector<Bytes> members{};  // In order.
  GangPlan plan{};
  std::size_t parts_sent = 0;
};
using StakePtr = std::shared_ptr<Stake>;

// A request, and what it takes to understand its answer.
struct Ask {
  std::size_t runner = 0;
  Request request{};
  Operation operation{};  // Of a write, without what wraps it.
  StakePtr stake{};       // That it uses.
  std::vector<StakePtr> seats{};
  std::vector<Bytes> names{};  // These three are of what it may be granted.
  std::vector<Secret> secrets{};
  Terms terms{};
};

// Clients that make every kind of request, with the handles that their answers gave them. They look
// into the machine's state only to aim.
class Fleet {
 public:
  Fleet(Dice& dice, const Mix& mix, LeaseMachine& machine)
      : dice_(dice), mix_(mix), machine_(machine), drivers_(1 + dice.below(8)) {}

  [[nodiscard]] bool is_ready() const { return runners_.size() == mix_.runners; }
  [[nodiscard]] std::vector<Ask> next_batch();
  [[nodiscard]] Slot::Call call_of(const Ask& ask) const;
  [[nodiscard]] Slot::Call next_read();  // In fleet_reads.cc.
  [[nodiscard]] Bytes name();
  [[nodiscard]] Bytes principal() { return fmt::format("p{}", 1 + dice_.below(2)); }

  // False for the answer to a copy of a write, or to one with an idempotency key.
  [[nodiscard]] bool take(const Ask& ask, const Result& result);
  void add(StakePtr stake);
  void end_all();

 private:
  struct Runner {
    nopaxos::Caller caller;
    ClientId id{};
    RequestNumber number{};
    Beat beat{};
    std::uint64_t unacknowledged = 1;
    bool must_register = false;
  };

  [[nodiscard]] State& state() const { return machine_.state_for_tests(); }
  [[nodiscard]] Terms terms();
  [[nodiscard]] Bytes value();
  [[nodiscard]] Bytes host() { return Bytes(dice_.one_of({4, 16}), 'a' + dice_.below(4)); }
  [[nodiscard]] StakePtr pick(Stake::Kind kind);
  [[nodiscard]] StakePtr pick_lease_or_waiter() { return pick(Stake::Kind(dice_.below(2))); }
  [[nodiscard]] Ask blank();
  [[nodiscard]] std::optional<Ask> use(Stake::Kind kind);

  // Each of these adds a few requests to the batch, or none.
  void write(Ask ask, Operation operation);
  void write_with_key(Ask ask, LeaseOperation operation);
  void ask_anything();
  void set_up();
  void register_again(Ask ask);
  void administer();
  void send_copy();
  void ask_everyday();
  void acquire(Bytes name, bool may_wait);
  void acquire_several();
  void keep_alive();
  void ask_rare();
  void preempt();
  void pass_on();
  // These are in fleet_gangs.cc,
  void drive_gang();
  void begin_gang(Ask ask);
  void harass_gang();
  [[nodiscard]] Bytes member(std::uint64_t pool, std::uint64_t index) const;
  // and these in fleet_reads.cc and fleet_records.cc.
  [[nodiscard]] Request any_read();
  [[nodiscard]] Request read_of_records();
  void write_records();
  void manage_space(const Bytes& space);
  void commit(const Bytes& space);
  void write_record(Ask ask, RecordWrite operation);
  [[nodiscard]] Bytes space() { return fmt::format("ns{}", dice_.below(3)); }
  [[nodiscard]] Bytes key();
  [[nodiscard]] KeyRange key_range();
  [[nodiscard]] AnchorId anchor() { return {dice_.below(7)}; }
  [[nodiscard]] RecordRevision revision_in(const Bytes& space);

  Dice& dice_;
  const Mix& mix_;
  LeaseMachine& machine_;
  std::vector<Runner> runners_;  // The first has the cluster key.
  std::vector<nopaxos::Credential> credentials_{kOperator};
  std::size_t principals_asked_ = 0;
  std::vector<StakePtr> stakes_;
  std::vector<StakePtr> drivers_;  // The leases that are getting gangs.
  std::vector<Ask> batch_;
  std::vector<Ask> recent_;  // Writes, of which some are sent again.
  std::set<std::pair<ClientId, RequestNumber>> answered_;
};

}  // namespace tidelock::leases::fuzzer
