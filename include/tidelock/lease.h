#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tidelock/pending.h"
#include "tidelock/standing.h"
#include "tidelock/types.h"

namespace tidelock {
namespace detail {
struct LeaseState;
}

struct LeaseOptions {
  static constexpr unsigned kExclusive = 1;
  static constexpr unsigned kShared = 1000;
  static constexpr Millis kForever = Millis::max();

  Millis ttl = std::chrono::seconds(10);  // From 100 ms to the cluster's limit.
  Millis wait{};                          // How long acquire() may wait in line, or kForever.
  // The most holders, this one included, to share the name with. In between it is a semaphore.
  unsigned limit = kExclusive;
  std::string value;       // Up to 256 bytes for others to read, such as the holder's address.
  bool auto_renew = true;  // By the time that a third of the TTL has passed.
  // Told of each change of standing but kGivenUp, on the client's callback thread. A callback can
  // be late, so check safe() before each step that needs the lease.
  std::function<void(Token, Standing)> on_change;
  std::optional<Condition> if_held{};  // After a wait, it must still be met at the grant.
};

// As those of LeaseOptions. An adopted lease keeps its TTL, limit and value.
struct AdoptOptions {
  bool auto_renew = true;
  std::function<void(Token, Standing)> on_change;
  std::optional<Condition> if_held{};
};

struct GangOptions {
  Millis wait{};                       // Or LeaseOptions::kForever.
  std::optional<Condition> if_held{};  // It must still be met at the grant.
};

struct Fenced {};

// A lease that was granted. Destroying it releases it, unless it has a fence up. Its methods may be
// called from any thread.
// If it outlives its Client it becomes kInDoubt, which is the last that `on_change` hears. It stays
// truthful, but is no longer renewed and cannot be released. In a forked child it is kLost.
class Lease {
 public:
  explicit Lease(std::unique_ptr<detail::LeaseState> state);
  Lease(Lease&&) noexcept;
  Lease& operator=(Lease&&) noexcept;
  ~Lease();

  // Give it to whatever the lease protects, and have that refuse any token lower than one it has
  // seen. Nothing else can stop a holder that was paused between safe() and its next step.
  [[nodiscard]] Token token() const;
  [[nodiscard]] const std::string& name() const;  // Empty if it was redeemed.
  // Save it where only this program's successor can read it, for Client::adopt(). The handle is
  // `saved`, so it cannot end the lease while this Lease is safe. A forked child gets an empty one.
  [[nodiscard]] Handle handle() const;

  // Until then nobody else believes that they hold a conflicting lease, as long as this machine's
  // clock keeps within 1% of the service's rate. Renewals move it on.
  [[nodiscard]] Clock::time_point safe_until() const;
  [[nodiscard]] bool safe() const {
    const Clock::time_point until = safe_until();  // First, since it may wait for a mutex.
    return Clock::now() < until;
  }
  [[nodiscard]] Standing standing() const;
  // Why it is not kHeld. If it is held again, or was given up, this is why it last fell into doubt.
  [[nodiscard]] Trouble trouble() const;

  // Makes it last at least `ttl` from now (by default, the TTL that it was granted), and gives the
  // new safe_until(). A renewal never shortens a lease, nor revives one that has expired.
  Pending<Clock::time_point> renew(Millis ttl = {});
  // Replaces the value, and tells the watchers. The token and the deadline stay.
  Pending<ValueSet> set_value(std::string value, const std::optional<Condition>& if_held = {});
  // Adds up to 16,384 names to this exclusive lease, all or none, each with a token of its own.
  // From then on they are safe, renewed, transferred and released with the lease. A lease can have
  // one gang. After kUnknown, call again with the same names, or release the lease. See
  // docs/gangs.md.
  Pending<Gang> acquire_gang(std::vector<std::string> names, const GangOptions& options = {});

  // Has the kernel kill this process, with SIGKILL, shortly before safe_until(). That needs no
  // thread to run, so it stops work that is stuck or paused. It is off by default, since an outage
  // would then restart every holder. Use it if what the lease protects does not check tokens. See
  // journal/fences.md.
  //
  // Only the next four methods lower the fence: call one once the work has stopped.
  // Destroying the Lease or its Client ends the renewals and leaves the fence up.
  // Fails as kGone unless the lease is kHeld, as kInvalid in process 1 or a forked child, and as
  // kFull if the kernel has no timer left.
  Result<Fenced> fence();

  // As soon as one of these is called the lease is no longer safe, whatever the result. A release
  // that ends as kUnknown is sent again until it takes effect, for as long as the Client lives.
  // After hand_off(), or beside a transfer() that is under way, it does nothing and is kInvalid.
  Pending<Released> release();
  // Gives a ticket for Client::redeem(). For one TTL the name is kept for whoever has it.
  // From now on destruction releases nothing, unless this fails as kRevoked.
  Pending<Handle> transfer();
  // For one TTL the lease is kept for whoever adopts its handle(), at once and with this token.
  Pending<HandedOff> hand_off();
  // Leaves the lease as it is, for the calls of Client that take a handle. From then on release()
  // and transfer() do nothing, and fail as kInvalid. A forked child gets an empty handle, since its
  // parent still believes in the lease.
  [[nodiscard]] Handle detach();

  [[nodiscard]] detail::LeaseState& state() const { return *state_; }  // Internal.

 private:
  std::unique_ptr<detail::LeaseState> state_;
};

}  // namespace tidelock
