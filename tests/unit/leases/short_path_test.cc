// A machine that answers by the short path must be like one that has only the general path.
#include <array>

#include "leases/admission/validation.h"
#include "unit/leases/random_operations.h"

namespace tidelock::leases {
namespace {

class TwoPaths : public testing::TestWithParam<int> {
 protected:
  static constexpr Limits kTight{
      .max_ttl = 5s, .max_wait = 10s, .max_leases = 40, .max_clients = 5, .max_results = 12};

  struct Writer {
    nopaxos::Caller caller;
    ClientId id;
    RequestNumber number{};
  };

  TwoPaths() { general.close_short_path(); }

  void add(nopaxos::Caller caller, const Request& request) {
    batch.emplace_back(caller, wire::encode(request));
  }
  std::vector<Result> run() {
    std::vector<nopaxos::Request> requests;
    requests.reserve(batch.size());
    for (const auto& [caller, body] : batch) requests.push_back({caller, {1}, body});
    Outputs ours;
    Outputs theirs;
    clock += Millis(draw.below(20));
    quick.execute(clock, requests, ours);
    general.execute(clock, requests, theirs);
    batch.clear();
    EXPECT_EQ(ours.transcript, theirs.transcript);
    EXPECT_EQ(quick.fingerprint(), general.fingerprint());
    return ours.replies;
  }

  void enroll(nopaxos::Credential credential, const Request& hello = Register{}) {
    const nopaxos::Caller caller{{writers.size() + 1}, credential};
    add(caller, hello);
    const Result result = run().back();
    if (is<Registered>(result)) writers.push_back({caller, as<Registered>(result).client});
  }
  void write_as_operator(const Operation& operation) {
    auto& [caller, id, number] = writers.front();
    ++number;
    add(caller, Write{id, number, number.previous(), operation});
  }
  void administer(const Administer& order) { write_as_operator(order); }
  Policy narrow_policy() {
    Policy policy{.permits = {{.right = Right::kHold, .prefix = draw.below(2) ? "name/1" : ""}}};
    policy.quota.leases = 1 + draw.below(12);
    policy.quota.ttl = Millis(500 + draw.below(500));
    return policy;
  }

  Operation operation() {
    const std::uint64_t revision = quick.census().revision;
    Operation drawn = draw.next(revision);
    const Token recent{revision - draw.below(std::min<std::uint64_t>(revision + 1, 30))};
    if (auto* renew = std::get_if<Renew>(&drawn)) renew->lease.token = recent;
    if (auto* release = std::get_if<Release>(&drawn)) release->handle.token = recent;
    auto* acquire = std::get_if<Acquire>(&drawn);
    if (acquire == nullptr) return drawn;
    const std::uint64_t edge = draw.below(20);
    const std::size_t over = draw.below(2);
    if (edge == 0) acquire->name.resize(over * (kMaxName + draw.below(2)), 'n');
    if (edge == 1) acquire->name.back() = static_cast<char>(draw.below(256));
    if (edge == 2) acquire->terms.value.resize(kMaxValue + over);
    if (edge == 3) acquire->terms.limit = over * (kShared + 1);
    if (edge == 4) acquire->terms.ttl = kMinTtl - Millis(over);
    if (edge == 5) acquire->terms.ttl = kTight.max_ttl + Millis(over);
    return drawn;
  }

  // Now and then it repeats or skips a number, is another client's, or has a wrong length.
  void add_write() {
    auto& [caller, id, number] = writers[draw.below(writers.size())];
    number = number + (draw.below(8) == 0 ? draw.below(3) : 1);
    const std::uint64_t open = std::min(number.value, draw.below(3) == 0 ? draw.below(9) : 1);
    add(draw.below(50) == 0 ? writers.front().caller : caller,
        Write{id, number, {number.value - open}, operation()});
    Bytes& body = batch.back().second;
    if (draw.below(50) == 0) body.resize(body.size() - 1 + draw.below(3));
  }

  RandomOperations draw{static_cast<std::uint64_t>(GetParam()), 200};
  LeaseMachine quick{kTight};
  LeaseMachine general{kTight};
  Duration clock{};
  std::vector<Writer> writers;
  std::vector<std::pair<nopaxos::Caller, Bytes>> batch;
};

TEST_P(TwoPaths, GiveTheSameAnswersAndStateBeforeAndAfterAnUpgrade) {
  enroll(kOperator);
  administer({"team", Administer::Add{narrow_policy(), fresh_serial(1, 1)}});
  const nopaxos::Credential team = as<Principal>(run().back()).credential;
  enroll(team);
  std::array<int, std::variant_size_v<Result>> seen{};
  for (int step = 0; step < 1500 && !HasFailure(); ++step) {
    if (step == 400) {
      Limits raised = kTight;
      raised.max_ttl = 8s;
      for (LeaseMachine* machine : {&quick, &general}) machine->configure(first_config(raised));
    }
    if (step > 400 && step % 20 == 0 && writers.size() < 8) {  // The last ones are guests.
      const Handle newest{{quick.census().revision}, RandomOperations::kSecret};
      enroll(writers.size() == 2 ? kOperator : team, RegisterFrom{{}, newest, "\12\1\2\3"});
    }
    for (std::uint64_t left = draw.below(24); left > 0; --left) {
      draw.below(100) == 0 ? administer({"team", Administer::Amend{narrow_policy()}}) : add_write();
    }
    for (const Result& result : run()) ++seen.at(result.index());
  }
  for (const Result& kind : std::vector<Result>{Renewed{}, Granted{}, Released{}, Failed{}}) {
    EXPECT_GT(seen.at(kind.index()), 200);
  }
  EXPECT_GT(seen.at(Result(Busy{}).index()), 100);
  EXPECT_EQ(writers.size(), 8);
}

TEST_P(TwoPaths, GiveTheSameAnswersToACrowdThatReadsSharedNamesBetweenWrites) {
  for (LeaseMachine* machine : {&quick, &general}) machine->configure(first_config(kTight));
  for (int i = 0; i < 5; ++i) enroll(kOperator);
  administer({"team", Administer::Add{narrow_policy(), fresh_serial(1, 1)}});
  const nopaxos::Credential team = as<Principal>(run().back()).credential;
  const auto hot = [&] { return "name/" + std::to_string(draw.below(2)); };
  int shared = 0;
  for (int step = 0; step < 300 && !HasFailure(); ++step) {
    for (int left = 30; left > 0; --left) {
      std::swap(writers.front(), writers[draw.below(writers.size())]);
      const Handle recent{{quick.census().revision - draw.below(12)}};
      const std::uint64_t kind = draw.below(24);
      const Get get{hot(), kind == 23 ? recent.token : Token{}};
      if (kind == 0) write_as_operator(Acquire{hot(), {}, {500ms, kShared, Bytes(60, 'v')}});
      if (kind == 1) write_as_operator(Acquire{draw.name(), {}, {100ms}, 20ms});
      if (kind == 2) write_as_operator(Renew{recent});
      if (kind == 3) write_as_operator(Release{recent});
      if (kind == 4) write_as_operator(SetValue{recent, Bytes(draw.below(99), 'w')});
      if (kind == 5) administer({"team", Administer::Amend{narrow_policy()}});
      add({{}, draw.below(4) == 0 ? team : kOperator},
          kind == 22 ? Request(Inspect{get}) : Request(get));
    }
    for (const Result& result : run()) {
      if (is<Lease>(result) && as<Lease>(result).holder_count > 1) ++shared;
    }
  }
  EXPECT_GT(shared, 2000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwoPaths, testing::Range(0, 4));

TEST(ValidNames, HaveOnlyPrintableBytesWhereverTheyLie) {
  for (std::size_t size = 1; size <= 25; ++size) {
    for (std::size_t at = 0; at < size; ++at) {
      for (int byte = 0; byte < 256; ++byte) {
        Bytes name(size, at % 2 == 0 ? '!' : '~');
        name[at] = static_cast<char>(byte);
        ASSERT_EQ(is_valid_name(name), byte > ' ' && byte <= '~') << size << " " << at;
      }
    }
  }
}

}  // namespace
}  // namespace tidelock::leases
