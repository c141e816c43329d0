// What a client believes about a lease that it was granted.
#pragma once

#include <functional>
#include <memory>

#include "client/client.h"
#include "client/stalls.h"
#include "tidelock/standing.h"

namespace tidelock::client {

// The service counts `ttl` from some moment after the request was first sent, on a clock that is
// not ours. Local validity ends first as long as the two differ by under 1% of the TTL and a
// millisecond.
[[nodiscard]] constexpr Instant validity_end(Instant first_sent, Duration ttl) {
  return first_sent + ttl - (ttl / 100 + 1ms);
}

using tidelock::Standing;
using tidelock::Trouble;

class Holding;

struct Upkeep {
  bool auto_renew = false;  // By the time that a third of the TTL has passed.
  // At each change of standing, except to kGivenUp.
  std::function<void(Holding&, Standing, Instant now)> on_change;
  // As each automatic renewal begins, for a load generator. `due` is when its timer should have
  // fired, and is ahead of `now` if the lease shares an earlier keep-alive. The handler that this
  // returns gets the renewal's reply.
  std::function<ReplyHandler(const Holding&, Instant due, Instant now)> on_renewal;
  // It asks at once when the service hints that the lease was revoked or adopted. That takes an
  // entry in a map, which a load generator can do without.
  bool hears_notices = false;
  const Stalls* stalls = nullptr;  // Without them, a pause is taken for a cut.
};

// One lease. An Acquirer makes it, and it must not outlive its Client. Dropping it stops the
// renewals and releases nothing; requests that it has begun still end in their Reply.
class Holding final : public std::enable_shared_from_this<Holding>,
                      private Occupant,
                      private LeaseListener {
 public:
  Holding(Client& client, LocalValidity validity, leases::Secret secret, leases::Millis ttl,
          Upkeep upkeep, Instant now);
  ~Holding();

  [[nodiscard]] bool is_valid(Instant now) const { return now < validity_.until; }
  [[nodiscard]] const LocalValidity& validity() const { return validity_; }
  [[nodiscard]] Standing standing(Instant now) const;
  [[nodiscard]] Trouble trouble(Instant now) const;  // As Lease::trouble().
  // The lease has been kHeld at every moment from then until `now`. It is kNever if the lease is
  // not kHeld. So a doubt leaves a trace, even if a late renewal ends it before anybody looks.
  [[nodiscard]] Instant held_since(Instant now) const {
    return standing(now) == Standing::kHeld ? held_since_ : kNever;
  }
  [[nodiscard]] leases::Handle handle() const override { return {validity_.token, secret_}; }
  [[nodiscard]] leases::Millis ttl() const { return ttl_; }

  // The local validity is up to date by the time that `on_reply` runs. A zero `ttl` is the granted
  // one.
  void renew(Instant now, ReplyHandler on_reply, leases::Millis ttl = {});

  // These end the local validity for good, before anything is sent and whatever the outcome.
  void release(Instant now, ReplyHandler on_reply);
  // The ticket's handle is the token in the Transferred, with `ticket_secret`.
  void transfer(leases::Secret ticket_secret, Instant now, ReplyHandler on_reply);
  void hand_off(Instant now, ReplyHandler on_reply);
  void detach(Instant now);  // Leaves the lease to whoever has its handle.

  // For a client that is closing. The local validity runs out by itself, and is in doubt until
  // then.
  void stop_renewing(Instant now);

  // Replaces the Upkeep's `on_change`, which hears of the changes after `now`.
  void follow_standing(decltype(Upkeep::on_change) on_change, Instant now);
  // From now on `on_validity` gets each new end of the local validity as it changes, after earlier
  // followers.
  void follow_validity(std::function<void(Instant until)> on_validity);
  // Gives `on_validity` the present end, and does so again while that is over a TTL away. A fence
  // is set an eighth of its wait early, which after a long renewal is before any doubt.
  void repeat_validity(Instant now);

 private:
  ReplyHandler on_due(Instant due, Instant now) override;
  void on_kept(const Reply& reply, const leases::KeptAlive& answer, leases::Seat seat) override;
  void on_denied() override { denied_ = true; }
  void keep_alone(Instant now, ReplyHandler tell) override;
  void on_prompt(Instant now) override;
  void on_renewed(const Reply& reply);
  void on_timer(Instant now);
  void extend_validity(Instant until, Instant now);
  void end(Standing how, Instant now);
  void set_timer(Instant now);
  [[nodiscard]] Instant doubt_at() const { return validity_.until - ttl_ / 4; }
  // An outage of 40% of the TTL is over by then, and an answer can still come before the doubt.
  [[nodiscard]] Instant last_try_at() const { return doubt_at() - Duration(ttl_) / 80; }
  void plan_renewal();
  [[nodiscard]] Duration stalled(Instant now) const {
    return upkeep_.stalls != nullptr ? upkeep_.stalls->total(now) : 0s;
  }

  Client& client_;
  LocalValidity validity_;
  leases::Secret secret_;
  leases::Millis ttl_;
  Upkeep upkeep_;
  std::function<void(Instant until)> on_validity_;
  Timer timer_;

  Instant held_since_;
  Instant repeat_validity_at_ = kNever;
  Instant no_renewal_before_;  // kNever while an automatic Renew is out.
  Duration stalled_when_renewed_;
  Trouble trouble_ = Trouble::kNone;  // As of the last answer, or of its end.
  bool denied_ = false;               // The last renewal was.
  bool asked_in_time_ = false;        // By renew(), since the last renewal and before the doubt.
  bool renewing_ = false;             // A renewal from renew() is out, and will become urgent.
  bool revoked_ = false;
  bool stopped_ = false;
  std::optional<Standing> ending_;
  Standing announced_ = Standing::kHeld;
};

}  // namespace tidelock::client
