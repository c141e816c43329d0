// Drives a lease machine as authenticated but ill-meaning clients would.
#pragma once

#include <array>
#include <optional>
#include <utility>

#include "fuzz/input.h"
#include "leases/admission/gang_names.h"
#include "leases/machine/lease_machine.h"
#include "support/relayed.h"
#include "wire/codec.h"

namespace tidelock::fuzz {

using namespace leases;

inline constexpr Limits kSmallLimits{.client_idle = 3s,
                                     .max_leases = 12,
                                     .max_waiters = 6,
                                     .max_clients = 8,
                                     .max_results = 8,
                                     .result_reserve_bytes = 16,
                                     .max_changes = 20};

inline Bytes snapshot_of(LeaseMachine& machine) {
  Bytes snapshot;
  for (machine.begin_snapshot(); !machine.continue_snapshot(snapshot);) {
  }
  return snapshot;
}

inline void check_survives_snapshot(LeaseMachine& machine) {
  LeaseMachine copy(kSmallLimits);
  check(copy.restore(snapshot_of(machine)) && copy.finish_restore(), "a snapshot can be restored");
  check(copy.fingerprint() == machine.fingerprint(), "a snapshot holds the whole state");
}

class Callers : private nopaxos::OutputSink {
 public:
  // Few enough that requests often collide.
  static constexpr std::array kNames{"a/1", "a/2", "b/1"};
  static constexpr std::array kSecrets{Secret{0x5ec2e75ec2e75e01}, Secret{0x5ec2e75ec2e75e02}};

  struct Step {
    nopaxos::Caller caller;
    std::optional<Request> request;  // Nothing if the bytes were malformed.
    Result result;
  };

  // `restored` is the snapshot from which the machine began, if any.
  Callers(LeaseMachine& machine, Input& input, ByteView restored = {})
      : machine_(machine), input_(input), restored_(restored) {}

  // Lets some time pass, and sends one request.
  Step step() {
    if (below(32) == 1) machine_.begin_session();
    clock_ += below(4) * 40ms;
    const std::uint64_t who = below(kCallers);
    const nopaxos::Caller caller{{who}, {who % 3 + (below(8) == 1 ? kGeneration : 0)}};
    Bytes body = wire::encode(request(who, caller));
    if (below(16) == 1) {
      body = damaged(body, input_).substr(0, nopaxos::kMaxRequestBody);
      sent_damage_ = true;
    }
    return {caller, wire::decode<Request>(body), send(caller, body)};
  }

  Result send(nopaxos::Caller caller, ByteView body) {
    const nopaxos::Request request{caller, nopaxos::CallId{1}, body};
    reply_.reset();
    machine_.execute(clock_, {&request, 1}, *this);
    return std::move(reply_).value();
  }

  [[nodiscard]] bool sent_damage() const { return sent_damage_; }

 private:
  static constexpr std::size_t kCallers = 6;

  void emit(const nopaxos::Output& output) override {
    if (output.call == nopaxos::CallId{}) return;
    reply_ = wire::decode<Result>(output.body);
    if (const auto* granted = reply_ ? std::get_if<Granted>(&*reply_) : nullptr)
      last_granted_ = granted->token;
    if (reply_) return;
    // A retry gets its stored result byte for byte, so damage to that comes back as it was.
    check(restored_.find(wire::encode(Bytes(output.body))) != Bytes::npos,
          "every result that the machine makes can be decoded");
    reply_ = Failed{};
  }

  Request request(std::size_t who, nopaxos::Caller caller) {
    auto& [client, number] = identities_[who];
    switch (below(16)) {
      case 1:
        return Get{name()};
      case 2:
        return List{prefix(), below(2) == 0 ? "" : name()};
      case 3:
        return Validate{name(), handle().token};
      case 4:
        return Goodbye{std::exchange(client, {})};
      case 5:
        return ListPrincipals{};
      case 6:
        return Write{{below(8)}, {below(8)}, {below(8)}, operation()};
      case 7:
        return Watch{prefix(), Revision{below(64)}};
      case 8:
        return RegisterHolder{{below(8)}, handle()};
      case 9:
        return keep_alive(client, number);
      case 10:
        return newer_request();
      default:
        break;
    }
    if (client == ClientId{}) {
      const Result result = send(caller, wire::encode<Request>(Register{}));
      if (const auto* registered = std::get_if<Registered>(&result)) client = registered->client;
    }
    ++number;
    return Write{client, number, {lead(number, {1 + below(3)})}, operation()};
  }

  Request newer_request() {
    switch (below(5)) {
      case 4:
        return record_read();
      case 1:
        return RegisterFrom{{below(8)}, handle(), Bytes(4 << below(3), '\xe0')};
      case 2:
        return below(2) == 0 ? Request(ListActions{below(8)}) : ListOlderActions{below(8)};
      case 3:
        return ReadGang{name(), static_cast<std::uint32_t>(below(3))};
      default:
        return Inspect{{name(), below(2) == 0 ? Token{} : handle().token}, below(2) == 1};
    }
  }

  RecordRead record_read() {
    const RecordRead::Keys keys{name(), below(2) == 0 ? std::nullopt : std::optional(below(4))};
    const auto revision = [&] { return below(2) == 0 ? Token{} : handle().token; };
    const auto offset = static_cast<std::uint32_t>(below(3) * 700);
    if (below(8) == 1) return {prefix(), RecordRead::Describe{prefix()}};
    if (below(8) == 1) return {space(), RecordRead::ListAnchors{{below(3)}, below(2) == 1}};
    if (below(2) == 1) return {space(), RecordRead::Changes{keys, revision(), revision(), offset}};
    return {space(), RecordRead::List{keys, revision(), static_cast<unsigned>(below(3)), offset}};
  }

  Bytes encoded_commit() {
    const auto range = [&] {
      return below(2) == 0 ? KeyRange{name()} : KeyRange{prefix(), prefix()};
    };
    Commit commit;
    if (below(4) == 1) commit.guards = {{range(), static_cast<unsigned>(below(3)), handle().token}};
    if (below(4) != 1)
      commit.changes = {Commit::Put{name(), Bytes(below(4) * 200, 'r'), {below(3)}}};
    if (below(4) == 1) commit.changes.emplace_back(Commit::Delete{range()});
    return wire::encode(commit);
  }

  RecordWrite record_write() {
    const UploadId upload{below(2)};
    switch (below(16)) {
      case 12:
      case 13:
        return {space(), RecordWrite::GrantAnchor{{below(3)}, Millis(below(4) * 100)}};
      case 14:
        return {space(), RecordWrite::RenewAnchors{{{below(3)}, {below(3)}}}};
      case 15:
        return {space(), RecordWrite::RevokeAnchor{{below(3)}}};
      case 1:
      case 2:
        return {space(), RecordWrite::Add{{kLeastSpaceBytes, below(4) == 1 ? 10U : 10'000U}}};
      case 3:
        return {space(), RecordWrite::Set{kLeastSpaceBytes << below(2)}};
      case 4:
        return {space(), RecordWrite::Remove{}};
      case 5:
        return {space(), RecordWrite::Compact{handle().token}};
      case 6:
        return {space(), RecordWrite::Stage{upload, below(4) == 1, encoded_commit()}};
      case 7:
        return {space(), RecordWrite::Finish{upload, static_cast<std::uint8_t>(below(3)), {}}};
      default:
        return {space(), RecordWrite::Finish{{}, 0, encoded_commit()}};
    }
  }

  // It mostly shows the last grant's handle, since a gang takes several steps.
  GangStep gang_step() {
    GangStep step{below(4) == 1 ? handle() : Handle{last_granted_, secret()}, {below(8) / 7}};
    const std::uint64_t kind = below(8);
    GangStep::Add add{static_cast<std::uint32_t>(below(2))};
    pack_name(add.names, {}, name());
    if (kind < 2)
      step.step = GangStep::Begin{static_cast<std::uint32_t>(1 + below(2)), below(2) * time()};
    if (kind >= 2) step.step = add;
    if (kind >= 5) step.step = GangStep::Confirm{};
    if (kind == 7) step.step = GangStep::Cancel{};
    return step;
  }

  KeepAlive keep_alive(ClientId client, RequestNumber number) {
    const auto seats = [&] { return SeatMask(1, static_cast<char>(below(16))); };
    return {client,
            {below(32)},
            {lead(number, {below(3)})},
            static_cast<std::uint16_t>(below(2)),
            {below(3), {static_cast<Seat>(below(4)), handle()}},
            seats(),
            seats()};
  }

  Operation operation() {
    if (below(8) == 1) return conditional();
    if (below(3) != 1) return plain_operation();
    const IdempotencyKey key{{{below(12)}}, {below(4) << 30}, {below(2)}};
    return support::relayed(plain_operation(), below(3) == 1 ? std::nullopt : std::optional(key));
  }

  Operation conditional() {
    Operation wrapper = support::relayed(plain_operation(), {});
    const auto* relay = std::get_if<Relay>(&wrapper);
    if (relay == nullptr) return wrapper;
    return Conditional{{name(), handle().token}, relay->operation};
  }

  Operation schedulers_operation() {
    switch (below(7)) {
      case 1:
        return HandOff{handle()};
      case 2:
        return SetValue{handle(), Bytes(below(64), 'v')};
      case 3:
        return Cordon{name(), prefix()};
      case 4:
        return Uncordon{name()};
      case 5:
        return Preempt{{name(), secret(), terms(), time()},
                       below(2) == 0 ? std::nullopt : std::optional(handle().token)};
      default:
        return Adopt{handle(), secret()};
    }
  }

  Operation plain_operation() {
    if (below(4) == 3) return record_write();
    if (below(4) == 2) return gang_step();
    if (below(4) == 1) return schedulers_operation();
    switch (below(11)) {
      case 1:
        if (below(3) == 1)
          return AcquireSome{{{name(), name(), name()}}, std::vector(below(4), secret()), terms()};
        return AcquireAll{{{name(), secret()}, {name(), secret()}}, terms()};
      case 2:
        return Confirm{handle()};
      case 3:
        return Renew{handle(), time()};
      case 4:
        return Release{handle()};
      case 5:
        return Transfer{handle(), secret()};
      case 6:
        return Redeem{handle(), secret(), time()};
      case 7:
        return below(2) == 0 ? Operation(Revoke{name()}) : ClearWaitQueue{name()};
      case 8:
        return Resolve{};
      case 9:
        return Administer{below(2) == 0 ? "other" : "default", change()};
      default:
        return Acquire{name(), secret(), terms(), below(2) * time()};
    }
  }

  decltype(Administer::change) change() {
    const auto few = [&] { return static_cast<std::uint32_t>(1 + below(4)); };
    const Policy policy{{{static_cast<Right>(below(3)), prefix()}}, {few(), few(), few()}};
    switch (below(4)) {
      case 0:
        return Administer::Add{policy};
      case 1:
        return Administer::Amend{policy, below(4) == 0};
      case 2:
        return Administer::Rotate{time(), time() > 1s};
      default:
        return Administer::Remove{};
    }
  }

  std::uint64_t below(std::uint8_t bound) {
    return input_.ConsumeIntegralInRange<std::uint8_t>(0, bound - 1);
  }
  Bytes name() { return input_.PickValueInArray(kNames); }
  Bytes prefix() { return name().substr(0, below(3)); }
  Bytes space() { return below(4) == 1 ? "b" : "a"; }
  Secret secret() { return input_.PickValueInArray(kSecrets); }
  Handle handle() { return {{machine_.census().revision - below(8)}, secret()}; }
  Millis time() { return kMinTtl * (1 + below(8)); }
  Terms terms() { return {time(), static_cast<std::uint16_t>(1 + below(3)), "value"}; }

  LeaseMachine& machine_;
  Input& input_;
  ByteView restored_;
  Duration clock_{};
  Token last_granted_;
  std::array<std::pair<ClientId, RequestNumber>, kCallers> identities_{};
  std::optional<Result> reply_;
  bool sent_damage_ = false;
};

}  // namespace tidelock::fuzz
