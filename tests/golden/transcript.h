// Feeds a log to a lease machine, and keeps digests of the log and of all that the machine does.
#pragma once

#include <cstdlib>
#include <map>
#include <random>

#include "golden/golden.h"
#include "leases/machine/lease_machine.h"
#include "storage/checksum.h"
#if GOLDEN_VERSION >= 2
#include "golden/version_2/version_notes.h"
#endif

namespace tidelock::leases {

#if GOLDEN_VERSION == 1
// Cluster version 1 has no logged configuration, dates or fingerprints.
struct VersionNotes {
  void found(LeaseMachine& /*machine*/, const Limits& /*limits*/, std::uint32_t /*version*/) {}
  void before_slot(LeaseMachine& /*machine*/, Duration /*clock*/) {}
  void after_slot(LeaseMachine& /*machine*/) {}
  void checkpoint(LeaseMachine& /*machine*/, std::string& /*text*/) {}
};
#endif

class Transcript {
 public:
  // With kReloaded, each checkpoint replaces the machine by one that is restored from its snapshot.
  enum class Machine : std::uint8_t { kKept, kReloaded };
  static constexpr nopaxos::Credential kDefaultKey{1};

  struct Client {
    nopaxos::Caller caller;
    ClientId id;
    RequestNumber last{};
    RequestNumber acknowledged{};
  };
  struct Call {
    nopaxos::Caller caller;
    Bytes body;
    // A later release may know this request. It must refuse it too, but may say why in other words.
    bool any_wording = false;
  };

  Transcript(const Limits& limits, Machine mode, std::uint32_t first_version = GOLDEN_VERSION)
      : limits_(limits), mode_(mode) {
    notes_.found(machine_.emplace(limits), limits, first_version);
  }

  Duration between_requests = 10us;

  // Standard distributions differ between libraries, and the raw generator does not.
  std::uint64_t below(std::uint64_t bound) { return dice_() % bound; }
  LeaseMachine& machine() { return *machine_; }
  VersionNotes& notes() { return notes_; }

  // Executes one slot, `step` after the last. Returns the calls' results.
  std::vector<Result> slot(Duration step, const std::vector<Call>& calls = {}) {
    note(log_, "slot", fmt::format("{} {}", ++slots_, (clock_ += step).count()));
    std::vector<nopaxos::Request> requests;
    for (const Call& call : calls) {
      requests.push_back({call.caller, {requests.size() + 1}, call.body});
      note(log_, "request", golden::hex(wire::encode(requests.back())));
    }
    Outputs outputs;
    notes_.before_slot(*machine_, clock_);
    machine_->execute(clock_, requests, outputs);
    notes_.after_slot(*machine_);

    std::vector<Result> results;
    for (auto& [connection, call, body] : outputs.all) {
      if (call != nopaxos::CallId{}) {
        Result& result = results.emplace_back(wire::decode<Result>(body).value());
        auto* failed = std::get_if<Failed>(&result);
        ++tally_[failed ? fmt::format("failed{}", int(failed->reason))
                        : fmt::format("result{:02}", result.index())];
        if (failed && calls.at(call.value - 1).any_wording) body = wire::encode(failed->reason);
      } else {
        ++tally_["notices"];
      }
      note(answers_, "output", golden::hex(wire::encode(nopaxos::Output{connection, call, body})));
    }
    note(pacing_, "census", census());
    return results;
  }

  void ticks(std::size_t count, Duration step) {
    for (; count > 0; --count) slot(step);
  }
  Result ask(const Call& call) { return slot(between_requests, {call}).at(0); }
  Result ask(const Client& client, const Request& request) {
    return ask({client.caller, wire::encode(request)});
  }
  Result write(Client& client, const Operation& operation) {
    return ask(next_write(client, operation));
  }

  static Call next_write(Client& client, const Operation& operation, bool acknowledges = true) {
    if (acknowledges) client.acknowledged = client.last;
    return {client.caller,
            wire::encode<Request>(Write{client.id, ++client.last, client.acknowledged, operation})};
  }

  // Its id is zero if the machine refused it.
  Client connect(nopaxos::Credential key = kDefaultKey, std::optional<Handle> holding = {}) {
    Client client{.caller = {{++connections_, 1}, key}};
    const Result result =
        holding ? ask(client, RegisterHolder{{1}, *holding}) : ask(client, Register{{1}});
    if (const auto* registered = std::get_if<Registered>(&result)) client.id = registered->client;
    return client;
  }

  Bytes snapshot() {
    Bytes bytes;
    for (machine_->begin_snapshot(); !machine_->continue_snapshot(bytes);) continue;
    return bytes;
  }

  void restore(ByteView snapshot) {
#if GOLDEN_VERSION >= 4
    machine_.emplace(limits_, lanes_);
#else
    machine_.emplace(limits_);
#endif
    ASSERT_TRUE(machine_->restore(snapshot) && machine_->finish_restore());
  }

#if GOLDEN_VERSION >= 4
  // The machine goes over to lanes once it has this many claims.
  void spread_from(std::size_t claims) {
    lanes_.spread_from = claims;
    restore(snapshot());
  }
#endif

  // Adds a paragraph on the slots since the last checkpoint.
  void checkpoint(std::string_view title) {
    const Bytes state = snapshot();
    std::array<std::uint64_t, 256> histogram{};  // A snapshot's records may come in any order.
    for (const unsigned char byte : state) ++histogram[byte];
    text_ += fmt::format("{}, to slot {}\n ", title, slots_);
    for (const auto& [kind, count] : std::exchange(tally_, {}))
      text_ += fmt::format(" {}={}", kind, count);
    text_ += fmt::format("\n  {}\n  log={:016x} answers={:016x} pacing={:016x} snapshot={:016x}\n",
                         census(), log_, answers_, pacing_,
                         storage::checksum(wire::encode(histogram), 0));
    notes_.checkpoint(*machine_, text_);
    if (mode_ == Machine::kReloaded) restore(state);
  }

  // Adds an answer that the machine gave outside the log.
  void note_unlogged(ByteView answer) { note(answers_, "unlogged", golden::hex(answer)); }

  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  struct Outputs : nopaxos::OutputSink {
    void emit(const nopaxos::Output& out) override {
      all.emplace_back(out.connection, out.call, out.body);
    }
    std::vector<std::tuple<nopaxos::ConnectionId, nopaxos::CallId, Bytes>> all;
  };

  [[nodiscard]] std::string census() const {
    const Census now = machine_->census();
    return fmt::format(
        "time={} token={} names={} leases={} waiters={} clients={} results={} principals={}",
        now.lease_time.count(), now.revision, now.names, now.leases, now.waiters, now.clients,
        now.results, now.principals);
  }

  void note(std::uint64_t& digest, std::string_view kind, const std::string& line) const {
    digest = storage::checksum(line, digest);
    if (traces_) fmt::print("{} {}\n", kind, line);
  }

  Limits limits_;
  Machine mode_;
#if GOLDEN_VERSION >= 4
  LaneSettings lanes_;
#endif
  std::optional<LeaseMachine> machine_;
  VersionNotes notes_;
  // Prints all that the digests cover, which is tens of megabytes. Turn it on in both releases to
  // find the first slot at which they differ. See journal/golden-files.md.
  bool traces_ = std::getenv("GOLDEN_TRACE") != nullptr;
  std::mt19937_64 dice_{1};
  Duration clock_ = 1h;
  std::uint64_t slots_ = 0, connections_ = 0;
  std::uint64_t log_ = 0, answers_ = 0, pacing_ = 0;
  std::map<std::string, std::size_t> tally_;
  std::string text_;
};

// Every log runs in both modes, and must give the one transcript.
using GoldenLog = testing::TestWithParam<Transcript::Machine>;

}  // namespace tidelock::leases
