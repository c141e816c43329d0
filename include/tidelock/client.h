// Tidelock's client API. docs/cpp.md is the guide.
//
//   tidelock::Client client({.config_file = "tidelock.toml"});
//   auto lease = client.acquire("machine/7", {.ttl = 10s, .wait = 1min}).wait();
//   if (!lease) return complain(lease.failure().message);
//   while (lease->safe() && work_remains()) do_some_work(lease->token());
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tidelock/election.h"
#include "tidelock/lease.h"
#include "tidelock/mirror.h"
#include "tidelock/records.h"
#include "tidelock/watch.h"

namespace tidelock {
namespace api {
class Engine;
}

struct ClientOptions {
  // The cluster's tidelock.toml, or a client's own short one. With neither this nor `address`, the
  // client takes TIDELOCK_CONFIG from the environment, or else TIDELOCK_ADDRESS.
  std::filesystem::path config_file;
  // By default TIDELOCK_KEY, or else the client key that the configuration names. When the file is
  // replaced, the client moves to the new key and keeps its leases. An empty name is an error.
  std::optional<std::filesystem::path> key_file;

  // A call is retried for this long, and takes effect at most once however often it is sent. Under
  // overload it may first wait for its turn, for up to this long, and then has at least half of it.
  Millis retry_for = std::chrono::seconds(5);
  // Then the client asks the service to settle it: to give its result, or to bar it for ever
  // (kNotExecuted). If that too has no answer for this long, the call ends as kUnknown.
  Millis resolve_for = std::chrono::seconds(5);

  // In place of `config_file`: the host:port of any sequencer or proxy, or several with commas
  // between. The client learns the other servers from the cluster.
  std::string address;

  // Told when the client refuses a replaced key file, and goes on with its old key. It runs on the
  // thread that rereads the file, and must not throw. If empty, the warning goes to standard error.
  std::function<void(const std::string&)> on_warning;

  // The zone that this client runs in, by default TIDELOCK_ZONE. It prefers that zone's frontends.
  std::string zone{};
};

// A connection to a cluster. One is enough for a process: any thread may use it, and many calls may
// be in flight. Calls that overlap may take effect in any order.
//
// It runs three threads: one talks to the cluster, one rereads the key file, and one runs
// callbacks, in order. A slow callback delays other callbacks but no renewal. A callback must not
// throw, or destroy the client.
//
// It does not survive fork(). In the child its leases are kLost, its calls fail at once as
// kInvalid, and destroying it or them does nothing. Make a new Client there.
class Client {
 public:
  // Sends nothing yet. Throws std::runtime_error if the configuration or the key is unusable.
  explicit Client(const ClientOptions& options);
  explicit Client(std::shared_ptr<api::Engine> engine);  // Internal.
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  // Ends all waits, and gives releases and other calls in flight up to a second to finish.
  // Later calls, as on its leases and watches, fail at once as kInvalid. If a callback goes on
  // calling again even then, its chain is cut off after 100 calls.
  ~Client();

  // Names are 1 to 255 bytes of printable ASCII without spaces. Waiters are served in the order
  // that they came. It is not re-entrant: a Client has one lease or one place in line for a name,
  // whichever thread asks. A second call fails as kBusy; or, if it may wait, it stays out of the
  // line until the first has let go, behind any earlier such call. Use two Clients to count as two.
  Pending<Lease> acquire(std::string name, LeaseOptions options = {});
  // Up to 16 names, all or none, without waiting. The leases are independent, and in that order.
  // With a `count` of up to 16, it takes the first so many that are free among up to 64 names, or
  // none. Lease::name() says which.
  Pending<std::vector<Lease>> acquire_all(std::vector<std::string> names, LeaseOptions options = {},
                                          std::optional<std::size_t> count = {});
  // Takes over a transferred lease, with a new token and the limit that it had.
  Pending<Lease> redeem(Handle ticket, LeaseOptions options = {});
  // Takes over a lease from an earlier process, with no rival getting in between. The saved handle
  // stops working, so save the new one. After a hand_off() this is quick, and keeps the token.
  // Otherwise that process may still believe, so this waits for its deadline and gives a new token.
  Pending<Lease> adopt(Handle saved, AdoptOptions options = {});
  // Revokes the name's holders, or only `victim`, and is granted the name ahead of every waiter
  // once they have released it or expired. A `wait` of zero means kForever. It fails as kBusy, and
  // revokes nobody, if the name is cordoned or others have taken the victim's place. It needs the
  // admin right.
  Pending<Lease> preempt(std::string name, LeaseOptions options = {},
                         std::optional<Token> victim = {});

  // Each read reflects every call that had ended before it began.
  // get() gives the holders whose tokens are above `after`, or the first few if not all fit. To see
  // all those of a shared name, pass the last token of each answer until an answer has none.
  Pending<NameInfo> get(std::string name, Token after = 0);
  // Gives only waiters: those whose places are above `after`. Page on as for get().
  Pending<NameInfo> waiters(std::string name, Token after = 0);
  Pending<Gang> gang(std::string name);  // All the members of the gang of that name's lease.
  Pending<Page> list(std::string prefix, std::string after = {});  // The names in use.
  Pending<Validity> validate(std::string name, Token token);       // Does that token hold the name?
  // As list(), and several times as fast for many names, since it reads ahead. So only its first
  // page reflects every earlier call. A later page may have been read a few seconds before.
  Pending<Page> scan(std::string prefix, std::string after = {});

  // Follows the changes to the names that start with `prefix`.
  Pending<Watch> watch(std::string prefix, WatchOptions options = {});
  // Keeps a copy of their holders. It ends once the copy is loaded.
  Pending<Mirror> mirror(std::string prefix);

  // Permanent records. It sends nothing, so a call on the Space tells whether that exists.
  [[nodiscard]] Space space(std::string name) { return {engine_, std::move(name)}; }

  // An election is an exclusive lease on `name`, and its candidates are those who wait for it.
  Pending<Leadership> campaign(std::string name, CampaignOptions options = {});
  // Follows who leads, asking once in each `interval`.
  Pending<Observation> observe(std::string name, Millis interval = WatchOptions{}.interval);

  // For operators: stops the renewals of a name's holders, or of one. They may still believe, so
  // the name is free only at their deadlines.
  Pending<Revocation> revoke(std::string name, std::optional<Token> token = {},
                             const std::optional<Condition>& if_held = {});
  // For operators: the name gets no new holder until uncordon(). Its holders and waiters stay.
  // Readers see the `reason`, of up to 128 bytes.
  Pending<CordonState> cordon(std::string name, std::string reason = {},
                              const std::optional<Condition>& if_held = {});
  Pending<CordonState> uncordon(std::string name, const std::optional<Condition>& if_held = {});

  // As the methods of Lease, for one that was detached. release() also takes a ticket. renew()
  // fails as kNotExecuted while this client has a release or a transfer of the lease unresolved.
  Pending<Clock::time_point> renew(Handle lease, Millis ttl = {});
  Pending<Released> release(Handle handle);
  Pending<Handle> transfer(Handle lease);
  Pending<HandedOff> hand_off(Handle lease);
  Pending<ValueSet> set_value(Handle lease, std::string value,
                              const std::optional<Condition>& if_held = {});
  Pending<Gang> acquire_gang(Handle lease, std::vector<std::string> names,
                             const GangOptions& options = {});

 private:
  std::shared_ptr<api::Engine> engine_;
};

}  // namespace tidelock
