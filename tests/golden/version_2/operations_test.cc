// The bytes of the requests, results and streams' records that cluster version 2 adds.
#include "golden/golden.h"
#include "golden/samples.h"
#include "leases/admission/gang_names.h"
#include "leases/admission/secrets.h"
#include "leases/logged_limits.h"
#include "leases/streams/streams.h"

namespace tidelock::leases {
namespace {

constexpr Handle kHandle{.token = {500}, .secret = {0x5EC2E7}};
const Actor kActor{.principal = "runners",
                   .host = "\x0a\x01\x02\x03",
                   .time = WallTime(1s),
                   .in_gang = true,
                   .value_only = false};

TEST(Golden, Requests) {
  golden::Listing out("requests.txt");
  // Frontends of both releases must hash the same fields, or a handle would work through only one.
  const auto add = [&](const std::string& name, const Request& request) {
    out.add(name, request);
    Bytes buffer;
    out.bytes(name + ".logged",
              hash_secrets(
                  wire::encode(request), [](std::uint64_t secret) { return ~secret; }, buffer));
  };
  const auto write = [&](const std::string& name, const Operation& operation) {
    add(name, Write{{21}, {23}, {22}, operation});
  };
  const auto gang = [&](const std::string& name, const decltype(GangStep::step)& step) {
    write(name, GangStep{.lease = kHandle, .digest = {1}, .step = step});
  };
  const Condition condition{.name = "leader", .token = {1}};
  const IdempotencyKey key{
      .id = {.low = {2}, .high = {3}}, .date = {4}, .request = {5}, .salt = {6}};
  write("Relay",
        Relay{.operation = Release{kHandle}, .key = key, .condition = condition, .host = "host"});
  write("Conditional", Conditional{.condition = condition, .operation = Release{kHandle}});
  write("HandOff", HandOff{.lease = kHandle});
  write("Adopt", Adopt{.handle = kHandle, .secret = {1}});
  write("SetValue", SetValue{.lease = kHandle, .value = "value"});
  write("Cordon", Cordon{.name = "name", .reason = "reason"});
  write("Uncordon", Uncordon{.name = "name"});
  write("Preempt", Preempt{.acquire = {"name", {1}, {2s}, 3s}, .victim = Token{4}});
  gang("Begin", GangStep::Begin{.size = 2, .wait = 3s});
  gang("Add", GangStep::Add{.first = 2, .names = "names"});
  gang("Confirm", GangStep::Confirm{});
  gang("Cancel", GangStep::Cancel{});
  write("ConfirmKey", Administer{"runners", Administer::ConfirmKey{.key = {1}}});
  write("Edit", Administer{"runners", Administer::Edit{.dropped = {"a"},
                                                       .added = {{Right::kHold, "b"}},
                                                       .quotas_set = 2,
                                                       .quota = {.leases = 3},
                                                       .force = true}});
  add("KeepAlive", KeepAlive{.client = {1},
                             .beat = {2},
                             .acknowledged = {3},
                             .group = 4,
                             .joins = {{.seat = 5, .handle = kHandle}},
                             .leases = "leases",
                             .waiters = "places"});
  add("ReadRange",
      ReadRange{
          .subject = Subject::kNames, .prefix = "prefix", .after = "after", .until = "until"});
  add("RegisterFrom", RegisterFrom{.nonce = {1}, .handle = kHandle, .host = "host"});
  add("Inspect", Inspect{.get = {"name", {2}}, .only_waiters = true});
  add("ListActions", ListActions{.after = 1});
  add("ReadGang", ReadGang{.name = "name", .first = 1, .count = 2});
  out.add("LeaseOperation", std::vector<LeaseOperation>{
                                Renew{}, Acquire{}, AcquireAll{}, Confirm{}, Release{}, Transfer{},
                                Redeem{}, Revoke{}, ClearWaitQueue{}, HandOff{}, Adopt{},
                                SetValue{}, Cordon{}, Uncordon{}, Preempt{}, GangStep{}});
  out.add_values("Subject", {Subject::kChanges, Subject::kNames, Subject::kHolders});

  GangPlan plan;
  ASSERT_FALSE(plan_gang({"machine/2", "machine/10", "rack"}, plan));
  out.add("gang_digest", plan.digest);
  out.add("gang_parts", plan.parts);
}

TEST(Golden, Results) {
  golden::Listing out("results.txt");
  out.add<Result>("Recorded", Recorded{.salt = {2}, .replayed = true, .result = "result"});
  out.add<Result>("Reused", KeyRefused{.reason = KeyRefused::Reason::kReused});
  out.add<Result>("TooOld", KeyRefused{.reason = KeyRefused::Reason::kTooOld});
  out.add<Result>("KeptAlive",
                  KeptAlive{.kept = "kept", .called = "called", .sum = 1, .pause = 2s});
  out.add<Result>("HandedOff", HandedOff{});
  out.add<Result>("Adopted", Adopted{.token = {1}, .ttl = 2s, .name = "name", .limit = 3});
  out.add<Result>("AdoptionPending", AdoptionPending{.ticket = {1}, .ttl = 2s, .remaining = 3s});
  out.add<Result>("ValueSet", ValueSet{});
  out.add<Result>("CordonState", CordonState{.changed = true, .holders = 2});
  out.add<Result>("Piece", Piece{.after = "after",
                                 .through = "through",
                                 .newest = {2},
                                 .more = true,
                                 .records = "records"});
  out.add<Result>("Inspected", Inspected{.lease = {"name"},
                                         .holders = {kActor},
                                         .waiters = {{.waiter = {1}, .by = kActor}}});
  const Action action{
      .number = 1, .kind = "kind", .subject = "subject", .detail = "detail", .by = kActor};
  out.add<Result>(
      "Actions", Actions{.actions = {action}, .more = true, .revision = {2}, .date = WallTime(3s)});
  out.add<Result>("GangState", GangState{.stage = GangStage::kHeld, .pause = 1s, .name = "name"});
  out.add<Result>("GangPage", GangPage{.lease = {1},
                                       .attempt = 2,
                                       .stage = GangStage::kHeld,
                                       .size = 5,
                                       .ready = 6,
                                       .names = "names",
                                       .tokens = {{7}, {8}}});
  out.add<Result>("ConditionFailed", Failed{Failed::Reason::kConditionFailed});
  static_assert(Failed::Reason::kLast == Failed::Reason::kConditionFailed,
                "a released client cannot decode a new reason");
  out.add<Notice>("RenewNow", RenewNow{.lease = {1}});
  using enum GangStage;
  out.add_values("GangStage", {kFilling, kJoining, kWaiting, kGranting, kHeld, kEnding, kEnded});
}

TEST(Golden, QueriesAndRecordsOfStreams) {
  golden::Listing out("streams.txt");
  out.add<Query>("ReadRange", ReadRange{Subject::kHolders, "prefix"});
  out.add<Query>("ReadFeed", ReadFeed{.roots = {"root"}, .after = "after", .until = "until"});
  out.add<Query>("ReadRights", ReadRights{.credential = {1}});
  out.add(
      "Rights",
      Rights{.credential = {1}, .digest = {2}, .newest = {3}, .permits = {{Right::kHold, "a"}}});
  out.bytes("position", position_of({0x010203}));
  Bytes position;
  set_holders_position(position, "name", {0x010203});
  out.bytes("holders_position", position);
}

TEST(Golden, LoggedLimits) {
  golden::Listing out("limits.txt");
  Limits limits = golden::kLimits;
  limits.max_results = 7;  // By default it equals its neighbour.
  out.add("LoggedLimits", LoggedLimits{.in_force = limits, .ttl_ceiling = 1h, .new_cluster = true});
}

}  // namespace
}  // namespace tidelock::leases
