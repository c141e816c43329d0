#pragma once

#include <cstddef>
#include <vector>

#include "leases/tables/change_log.h"
#include "leases/tables/claim_table.h"
#include "leases/tables/principal_table.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

// A notice that is yet to be sent.
struct Wakeup {
  nopaxos::ConnectionId connection;
  Notice notice;
};

// Decides who gets an offer, and clears away what has expired.
//
// Each wait queue with an active waiter has an alarm, which is no later than any holder's deadline.
// So no waiter depends on the sweep. Behind an overdue holder, the alarm waits for the horizon, and
// the rivals' own calls do the rest.
//
// All work is counted in steps: one step removes, calls or skips one claim, and counts several
// times on a name that is long or has many holders. A request or an alarm
// takes at most kStepsAtOnce, and leaves the rest to a later alarm or to the sweep.
//
// Whatever settles a name can remove any holder of it, that holder's gang's lease, and any waiter
// that has expired or is left over. So across such a call, keep a claim's token and not the claim.
// Under the address sanitizer, reading a claim, a gang or a name that is gone is an error.
class WaitQueues {
 public:
  static constexpr std::size_t kStepsAtOnce = 32;

  WaitQueues(const PrincipalTable& principals, ClaimTable& claims, ChangeLog& history,
             AuditContext& audit, const Now& now, const Millis& confirm_within,
             const nopaxos::ClusterVersion& version)
      : principals_(principals),
        claims_(claims),
        history_(history),
        audit_(audit),
        now_(now),
        confirm_within_(confirm_within),
        version_(version) {}

  // Must precede each request that uses the next ten functions.
  void begin_request() { steps_left_ = kStepsAtOnce; }

  struct Obstacle {
    Name* name = nullptr;  // Null if there is none.
    bool own = false;      // The client holds or awaits the name already.
    bool skipped = false;  // There is none, and the grant would end a wait of the client's.
  };
  // What keeps this client, with this limit, from having the name now.
  [[nodiscard]] Obstacle obstacle(ByteView name, ClientId client, std::uint16_t limit);
  // For a grant that has no obstacle, and must follow. It ends the client's skipped waiter, if any.
  [[nodiscard]] Name& enter(ByteView name, ClientId client);

  // For a Confirm. Afterwards `waiter` is called if, and only if, it has an offer.
  void claim_offer(const Claim& waiter);
  // For a keep-alive. Notes that the waiter is alive, and returns whether it should confirm.
  // `pause` is about how long it will take to send the next.
  [[nodiscard]] bool keep(const Claim& waiter, Millis pause);

  // Those three count the call against overdue holders. This is for a request that wants several
  // names, and may be refused before it comes to this one.
  void challenge(ByteView name, std::uint16_t limit);
  void press(const Claim& member);  // Likewise for a member of a waiting gang that is heard from.

  // Takes effect at once. The watchers of its gang's members are told a little later.
  void revoke(const Claim& holder);
  void prompt(const Claim& holder);  // To renew, since that will now fail.

  // Removes the oldest few waiters in the wait queue of `name`, and returns how many. settle() must
  // follow.
  std::size_t clear(Name& name);

  // Must follow whatever removes a claim, queues one or brings a deadline forward. If no claim is
  // left, that is the end of `name`.
  void settle(Name& name);
  void refresh(Name& name);  // The same, but it clears away what has ended even if nobody waits.

  // Answers alarms, the earliest first, for about `steps` steps. Returns true if none is left.
  bool answer_alarms(std::size_t steps);
  // Clears away expired claims for about `steps` steps, but at least `claims` of them. It gives up
  // the search for them after `misses` runs of rows that turn out to have none.
  void sweep(std::size_t steps, std::size_t misses, std::size_t claims = 0);

  void sweep_one(const Claim& claim);  // It has expired, or is unrecorded.

  // Whether `claim` is a member of a gang that is over, or whose lease has expired. Such a claim is
  // dropped wherever it is met, as an expired one is. Always false before cluster version 3.
  [[nodiscard]] bool is_left_over(const Claim& claim) const;
  // The claim that `gang` has on the name of one of its members, or null.
  [[nodiscard]] const Claim* member_of(const Gang& gang, ByteView name) const;
  // The member of a waiting gang at which its Confirms have come to rest. It has the gang's
  // notices.
  [[nodiscard]] const Claim* resting_waiter_of(const Gang& gang) const;
  // Gives a member to each of those who have adopted its gang, with its token, since it last
  // followed.
  void follow_adoptions(const Gang& gang, const Claim& member);
  // Removes a member whose gang is over, after the changes that it owes. settle() must follow.
  void drop_member(const Claim& member);
  // Drops up to `most` left-over waiters that stand first for a name with room. That can end
  // `name`.
  void pass_left_overs(Name& name, std::size_t most);
  // Whether the name has room for `limit`, and such waiters still hide whether anybody waits for
  // it.
  [[nodiscard]] bool is_being_cleared(const Name& name, std::uint16_t limit) const;

  // Whether a rival's call would count against this holder, which is no member of a gang.
  [[nodiscard]] bool is_open_to_challenge(const Claim& holder) const;

  [[nodiscard]] const nopaxos::ClusterVersion& version() const { return version_; }
  [[nodiscard]] std::vector<Wakeup>& wakeups() { return wakeups_; }

 private:
  bool take_step(const Name& name);
  [[nodiscard]] std::size_t steps_taken() const;
  void hear_from(const Claim& waiter, LeaseTime active_until);
  // The member of a later gang, not yet granted, for which the name of `waiter` is kept. Or null.
  [[nodiscard]] const Claim* member_that_passed(const Claim& waiter) const;
  // Likewise a later lone waiter, if nothing but such offers keeps the name from `waiter`.
  [[nodiscard]] const Claim* waiter_that_passed(const Claim& waiter) const;
  void take_back(const Claim& member);
  void expire(const Claim& claim);
  void make_room(Name& name);
  void make_room_of_gangs(Name& name);
  [[nodiscard]] LeaseTime next_vacancy(const Name& name, const Claim& waiter) const;
  void advance(Name& name);
  void call(const Claim& waiter);
  void call_member(const Claim& member);
  // `sent` counts the notices that this offer has had.
  void remind(const Claim& called, unsigned sent);
  void remind_gang(const Claim& member, unsigned sent);
  void remind_again(const Claim& called, unsigned sent);
  [[nodiscard]] bool is_blocked(const Claim& waiter) const {
    return !waiter.name->admits(waiter.limit) || claims_.awaits_victim(waiter);
  }
  [[nodiscard]] LeaseTime alarm_for(const Claim& first) const;
  // These are in wait_queues_rivals.cc.
  void challenge_for(const Claim& waiter);
  void hear_rival(const Name& name);
  bool credit(const Claim& lease);
  // What has the earliest deadline among the holders: a lease or ticket, or that of their gang.
  [[nodiscard]] const Claim* first_lease_of(const Name& name) const;
  bool end_overdue(Name& name);  // Ends that lease if it has yielded. Somebody must want the room.

  const PrincipalTable& principals_;
  ClaimTable& claims_;
  ChangeLog& history_;
  AuditContext& audit_;
  const Now& now_;
  const Millis& confirm_within_;
  const nopaxos::ClusterVersion& version_;
  std::vector<Wakeup> wakeups_;
  std::size_t steps_left_ = 0;  // For the present request or alarm.
};

}  // namespace tidelock::leases
