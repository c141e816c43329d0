// The bytes of every request to the lease machine, and of every result.
#include "leases/operations/operations.h"

#include "golden/golden.h"
#include "leases/operations/principal_version.h"

namespace tidelock::leases {
namespace {

using golden::Listing;

constexpr Handle kHandle{.token = {500}, .secret = {0x5EC2E7}};
const Terms kTerms{.ttl = 3s, .limit = kShared, .value = "value"};
const Policy kPolicy{.permits = {{.right = Right::kAdmin, .prefix = "job/"}},
                     .quota = {.clients = 1,
                               .leases = 2,
                               .waiters = 3,
                               .rate = 4,
                               .connection_rate = 5,
                               .results = kUnlimited,
                               .ttl = 7s,
                               .wait = Millis::max()}};
const Lease kLease{.name = "name",
                   .holder_count = 1,
                   .waiter_count = 2,
                   .holders = {{.token = {3},
                                .remaining = 4s,
                                .limit = 5,
                                .in_transfer = true,
                                .revoked = false,
                                .value = "value"}}};
const Principal kPrincipal{.name = "runners",
                           .credential = credential_of(2, fresh_serial(3, 4)),
                           .previous = {5},
                           .grace = 6s,
                           .first = {7},
                           .policy = kPolicy,
                           .amendments = 8,
                           .clients = 9,
                           .leases = 10,
                           .waiters = 11,
                           .results = 12};

TEST(Golden, Requests) {
  Listing out("requests.txt");
  const auto write = [&](std::string_view name, const Operation& operation) {
    out.add<Request>(
        name, Write{.client = {21}, .number = {23}, .acknowledged = {22}, .operation = operation});
  };
  const auto administer = [&](std::string_view name, const decltype(Administer::change)& change) {
    write(name, Administer{.principal = "runners",
                           .change = change,
                           .based_on = version_of(kPrincipal, change)});
  };
  write("Renew", Renew{.lease = kHandle, .ttl = 1s});
  write("Acquire", Acquire{.name = "name", .secret = {1}, .terms = kTerms, .wait = 2s});
  write("AcquireAll",
        AcquireAll{.members = {{.name = "a", .secret = {1}}, {"b", {2}}}, .terms = kTerms});
  write("Confirm", Confirm{.waiter = kHandle});
  write("Release", Release{.handle = kHandle});
  write("Transfer", Transfer{.lease = kHandle, .ticket_secret = {1}});
  write("Redeem", Redeem{.ticket = kHandle, .secret = {1}, .ttl = 2s, .value = "value"});
  write("Revoke", Revoke{.name = "name", .token = Token{1}});
  write("Resolve", Resolve{});
  write("ClearLine", ClearWaitQueue{.name = "name"});
  write("ShortenWait", ShortenWait{.loss = {3}, .longest_ttl = 2s, .holders_are_gone = true});
  administer("Add", Administer::Add{.policy = kPolicy, .serial = kLastSerial});
  administer("Amend", Administer::Amend{.policy = kPolicy, .only_without_leases = true});
  administer("Rotate", Administer::Rotate{.grace = 1s, .force = true, .serial = 2});
  administer("Remove", Administer::Remove{});
  administer("ShortenGrace", Administer::ShortenGrace{.key = {1}, .left = 2s});
  out.add<Request>("Register", Register{.nonce = {1}});
  out.add<Request>("RegisterHolder", RegisterHolder{.nonce = {1}, .handle = kHandle});
  out.add<Request>("Goodbye", Goodbye{.client = {1}});
  out.add<Request>("Get", Get{.name = "name", .after = {1}});
  out.add<Request>("List", List{.prefix = "prefix", .after = "after"});
  out.add<Request>("Validate", Validate{.name = "name", .token = {1}});
  out.add<Request>("ListPrincipals", ListPrincipals{.after = "after"});
  out.add<Request>("Watch", Watch{.prefix = "prefix", .after = Revision{2}});
  out.add_values("Right", {Right::kRead, Right::kHold, Right::kAdmin, Right::kLast});
}

TEST(Golden, Results) {
  Listing out("results.txt");
  out.add<Result>("Renewed", Renewed{.ttl = 1s});
  out.add<Result>("Granted", Granted{.token = {1}, .ttl = 2s});
  out.add<Result>("GrantedAll", GrantedAll{.tokens = {{1}, {2}}, .ttl = 3s});
  out.add<Result>("Queued", Queued{.waiter = {1}, .ahead = kMaxCountedAhead});
  out.add<Result>("Busy", Busy{.lease = kLease});
  out.add<Result>("Released", Released{});
  out.add<Result>("Transferred", Transferred{.ticket = {1}});
  out.add<Result>("Revoked", Revoked{.holders = 1, .remaining = 2s});
  out.add<Result>("NotExecuted", NotExecuted{});
  out.add<Result>("Registered", Registered{.client = {1}, .idle_limit = 2s});
  out.add<Result>("Farewell", Farewell{});
  out.add<Result>("Lease", kLease);
  out.add<Result>("Page", Page{.leases = {kLease}, .after = "after"});
  out.add<Result>("Validity", Validity{.current = true, .remaining = 2s});
  out.add<Result>("Failed", Failed{.reason = Failed::Reason::kFull, .message = "message"});
  out.add<Result>("Principal", kPrincipal);
  out.add<Result>("Principals", Principals{.principals = {kPrincipal}, .more = true});
  const Change change{.revision = {1},
                      .kind = Change::Kind::kRevoked,
                      .name = "name",
                      .token = {3},
                      .replaces = {4},
                      .value = "value"};
  out.add<Result>("Changes", Changes{.changes = {change}, .through = {5}, .more = true});
  out.add<Result>("HistoryGone", HistoryGone{.earliest = {1}, .newest = {2}});
  out.add<Result>("LineCleared", WaitQueueCleared{.removed = 1, .left = 2});
  out.add<Result>("WaitLeft", WaitLeft{.remaining = 1s});
  out.add<Notice>("YourTurn", Offer{.waiter = {1}});
  {
    using enum Change::Kind;
    out.add_values("Change::Kind", {kGranted, kTransferred, kRevoked, kReleased, kExpired, kLast});
  }
  using enum Failed::Reason;
  // The last is the highest that a request of that release can get; the fuzzer checks that.
  out.add_values("Failed::Reason", {kInvalid, kGone, kRevoked, kFull, kDenied, kTooManyInFlight,
                                    kAcknowledged, kUnknownClient, kUnknownClient});
}

}  // namespace
}  // namespace tidelock::leases
