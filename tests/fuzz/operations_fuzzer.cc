// Sequences of requests from several principals, with the promises checked after each.
#include <set>

#include "fuzz/callers.h"
#include "leases/operations/events.h"
#include "leases/operations/versions.h"

namespace tidelock::fuzz {
namespace {

template <class T>
T ask_as_operator(Callers& callers, const Request& request) {
  return std::get<T>(callers.send({{}, kOperator}, wire::encode(request)));
}

void check_holders(Callers& callers) {
  for (const char* name : Callers::kNames) {
    auto lease = ask_as_operator<Lease>(callers, Get{name});
    std::ignore = take_cordon(lease);
    for (const Holder& holder : lease.holders) {
      check(lease.holder_count <= holder.limit, "no name has too many holders");
    }
  }
}

void check_gangs(Callers& callers) {
  for (const char* name : Callers::kNames) {
    const auto page = ask_as_operator<GangPage>(callers, ReadGang{name});
    if (page.stage != GangStage::kHeld) continue;
    const std::vector members = unpack_names(page.names).value();
    for (std::size_t i = 0; i < members.size(); ++i) {
      check(ask_as_operator<Validity>(callers, Validate{members[i], page.tokens.at(i)}).current ==
                ask_as_operator<Validity>(callers, Validate{name, page.lease}).current,
            "every member of a gang is held just while its lease is");
    }
  }
}

void check_spaces(Callers& callers) {
  const auto all = ask_as_operator<Spaces>(callers, RecordRead{"", RecordRead::Describe{}});
  for (const SpaceInfo& space : all.spaces) {
    check(space.floor <= space.revision && space.live_bytes <= space.kept_bytes &&
              space.live_bytes <= space.quota.bytes / 2,
          "a space keeps within its quota");
    RecordRead::List list{{"", 0}, {}, 0, 0};
    Bytes page;
    for (; page.size() == list.offset; list.offset += kSliceBytes) {
      page += ask_as_operator<RecordSlice>(callers, RecordRead{space.name, list}).bytes;
    }
    const auto anchors =
        ask_as_operator<Anchors>(callers, RecordRead{space.name, RecordRead::ListAnchors{}})
            .anchors;
    std::uint64_t bytes = kBytesPerAnchor * anchors.size();
    const auto count = [&](ByteView encoded) {
      const Record record = wire::decode<Record>(encoded).value();
      bytes += kBytesPerVersion + record.key.size() + record.value.size();
      check(record.anchor == AnchorId{} ||
                std::ranges::count(anchors, record.anchor, &AnchorInfo::id) == 1,
            "no record outlives its anchor");
    };
    check(wire::decode_each<ByteView>(page, count) && bytes == space.live_bytes,
          "a list has all the live records");
  }
}

bool shows_gang(const Result& result) {
  const auto* recorded = std::get_if<Recorded>(&result);
  return std::holds_alternative<GangState>(
      recorded != nullptr ? wire::decode<Result>(recorded->result).value() : result);
}

// `before` is from just before the step, which issued at least one token.
void check_entitled(const Callers::Step& step, const Principals& before, std::uint64_t revision,
                    bool has_gangs) {
  const auto* write = step.request ? std::get_if<Write>(&*step.request) : nullptr;
  const auto* acquire = write != nullptr ? std::get_if<Acquire>(&write->operation) : nullptr;
  // The members of a gang get their tokens beside any request.
  const auto* granted = std::get_if<Granted>(&step.result);
  const auto* queued = std::get_if<Queued>(&step.result);
  const Token won = granted != nullptr  ? granted->token
                    : queued != nullptr ? queued->waiter
                                        : Token{};
  if (has_gangs && won.value <= revision) return;
  check(write != nullptr, "only a write issues a token");
  if (acquire == nullptr || step.caller.credential == kOperator) return;
  const auto entitled = [&](const Principal& principal) {
    const bool in_grace = principal.grace > 0ms && step.caller.credential == principal.previous;
    return (step.caller.credential == principal.credential || in_grace) &&
           principal.policy.allows(Right::kHold, acquire->name);
  };
  check(std::any_of(before.principals.begin(), before.principals.end(), entitled),
        "only a key in force, with the right, acquires");
}

// A write's number may have had another operation first, so any earlier request counts.
void check_known_to_release_0_2(const Result& result) {
  const auto* failed = std::get_if<Failed>(&result);
  check(result.index() <= Result(WaitLeft{}).index() &&
            (failed == nullptr || failed->reason <= Failed::Reason::kUnknownClient),
        "a client that sends only old requests gets only old results");
}

}  // namespace

void run(Input& input) {
  LeaseMachine machine(kSmallLimits);
  Callers callers(machine, input);
  std::set<std::uint64_t> new_clients;
  bool has_gangs = false;
  for (int until_upgrade = input.ConsumeIntegralInRange(0, 40); input.remaining_bytes() > 0;) {
    if (until_upgrade-- == 0) machine.configure(first_config(kSmallLimits));
    const auto before = ask_as_operator<Principals>(callers, ListPrincipals{});
    const std::uint64_t revision = machine.census().revision;
    const Callers::Step step = callers.step();
    if (step.request && version_needed(*step.request) > nopaxos::kVersion1) {
      new_clients.insert(step.caller.connection.low);
    }
    if (!new_clients.contains(step.caller.connection.low)) check_known_to_release_0_2(step.result);

    has_gangs = has_gangs || shows_gang(step.result);
    if (has_gangs) check_gangs(callers);
    if (machine.census().revision != revision) {
      check(machine.census().revision > revision, "tokens only grow");
      check_entitled(step, before, revision, has_gangs);
      check_holders(callers);
      if (machine.config().version >= nopaxos::kVersion4) check_spaces(callers);
    }
    // A damaged request may itself publish a secret, as a value.
    for (const Secret secret : Callers::kSecrets) {
      check(callers.sent_damage() ||
                wire::encode(step.result).find(wire::encode(secret)) == Bytes::npos,
            "no result reveals a secret");
    }
  }
  check_survives_snapshot(machine);
}

}  // namespace tidelock::fuzz
