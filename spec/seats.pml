/* Keep-alives (docs/internals/keep-alives.md): one client, one group that the service may forget, and leases
 * that take turns in its seats. Any keep-alive that was ever sent may arrive at any time, again and
 * again, and so may its answers.
 *
 * LEASES, SEATS and BEATS bound the search. The client's check of `sum` is left out, which shows
 * that the other rules need no help from it. */

mtype = { /* Flaws */
  None, KeepAlivesOutOfOrder, CopyRenewsAgain, ForgottenGroupReturns, NamedWithoutJoin,
  EverySeatRenewed, ExpiredLeaseRenewed, RevokedLeaseRenewed, BeliefWithoutMask,
  BeliefForNewOccupant, BeliefFromAnswer
};
mtype = { /* Goals */ SeatChangesHands, RejoinsForgottenGroup };

#ifndef FLAW
#define FLAW None
#endif
#ifndef GOAL
#define GOAL None
#endif

#define TTL    2
#define NOBODY 0  /* Leases and beats count from 1. */
#define forbid(what, condition) what = (condition); assert(!what)

/* The service. */
byte granted;
byte left[LEASES + 1];     /* Until its deadline. */
bool revoked[LEASES + 1];
byte seat[SEATS];
byte last_beat;            /* Zero while there is no group. */
byte forgotten;

/* The client. */
byte belief[LEASES + 1];   /* Until it ends. */
byte occupant[SEATS];
bool joined[SEATS];
byte sent;
byte awaited;

typedef KeepAlive {
  byte names[SEATS];       /* The lease that the client means. The service sees only a bit. */
  bool joins[SEATS];
  byte age;
  bool executed;
  bool kept[SEATS]
}
KeepAlive message[BEATS + 1];

hidden byte s, l, believed_past_deadline, revived, renewed_unasked, goal_reached;

inline check_beliefs() {
  for (l : 1 .. LEASES) { forbid(believed_past_deadline, belief[l] > left[l]) }
}

inline tick() {
  printf("Time passes\n");
  for (l : 1 .. LEASES) {
    left[l] = left[l] - (left[l] > 0);
    belief[l] = belief[l] - (belief[l] > 0)
  };
  for (l : 1 .. BEATS) { message[l].age = message[l].age + (l == awaited && message[l].age < TTL) }
}

inline grant(at) {
  granted++;
  printf("Lease %d is granted, and takes seat %d\n", granted, at);
  left[granted] = TTL;
  belief[granted] = TTL;
  occupant[at] = granted;
  joined[at] = FLAW == NamedWithoutJoin && joined[at]
}

/* Dropped or detached, or its release is lost. Another client may renew it by its handle. */
inline drop(at) {
  printf("The client drops lease %d\n", occupant[at]);
  belief[occupant[at]] = 0;
  occupant[at] = NOBODY
}

/* It may give up the one that is out, and may leave out a lease that is not due. */
inline send(seats) {
  message[awaited].age = 0;
  sent++;
  awaited = sent;
  for (s : 0 .. SEATS - 1) {
    message[sent].names[s] = (seats >> s & 1 -> occupant[s] : NOBODY);
    message[sent].joins[s] = message[sent].names[s] != NOBODY && !joined[s];
    printf("Keep-alive %d is sent: lease %d in seat %d, join %d\n", sent, message[sent].names[s], s,
           message[sent].joins[s])
  }
}

#define in_order(b) (last_beat == 0 -> (b > forgotten || FLAW == ForgottenGroupReturns && !m.executed) \
                     : (b > last_beat || FLAW == KeepAlivesOutOfOrder && !m.executed                  \
                        || FLAW == CopyRenewsAgain && b == last_beat))
#define B (_pid + 1)
#define m message[B]

inline execute() {
  printf("Keep-alive %d takes effect\n", B);
  last_beat = B;
  for (s : 0 .. SEATS - 1) {
    seat[s] = (m.joins[s] -> m.names[s] : seat[s]);
    l = seat[s];
    m.kept[s] = (l != NOBODY && (m.names[s] != NOBODY || FLAW == EverySeatRenewed) &&
                 (left[l] > 0 || FLAW == ExpiredLeaseRenewed) &&
                 (!revoked[l] || FLAW == RevokedLeaseRenewed));
    forbid(revived, m.kept[s] && (left[l] == 0 || revoked[l]));
    forbid(renewed_unasked, m.kept[s] && (m.names[s] != l || m.executed));
    left[l] = (m.kept[s] -> TTL : left[l])
  };
  m.executed = true
}

#define AGE (FLAW == BeliefFromAnswer -> 0 : m.age)

inline hear() {
  printf("The client hears the answer to %d\n", B);
  for (s : 0 .. SEATS - 1) {
    l = occupant[s];
    if
    :: l != NOBODY && (m.names[s] == l || FLAW == BeliefForNewOccupant && m.names[s] != NOBODY) ->
       joined[s] = m.kept[s];
       if
       :: (m.kept[s] || FLAW == BeliefWithoutMask) && TTL - AGE > belief[l] ->
          belief[l] = TTL - AGE;
          forbid(goal_reached, GOAL == SeatChangesHands && l == 2 && SEATS == 1 && !m.joins[s] ||
                              GOAL == RejoinsForgottenGroup && l == 1 && forgotten > 0 &&
                              message[1].kept[s] && B > 2 && m.joins[s])
       :: else
       fi
    :: else
    fi
  };
  m.age = 0;
  awaited = 0;
  check_beliefs()
}

inline forget_group() {
  printf("The service forgets the group\n");
  forgotten = last_beat;
  last_beat = 0;
  for (s : 0 .. SEATS - 1) { seat[s] = NOBODY }
}

#define step(guard, action) d_step { (guard) -> action; skip }
#define ONE _pid  /* Each process stands for a beat, and also for a seat, a mask and a lease. */

active [BEATS] proctype Steps() {
  do
  :: step(_pid == 0,                                            tick())
  :: step(ONE < SEATS && occupant[ONE] == NOBODY && granted < LEASES, grant(ONE))
  :: step(ONE < SEATS && occupant[ONE] != NOBODY,               drop(ONE))
  :: step(B < 1 << SEATS && sent < BEATS,                       send(B))
  :: step(B <= sent && in_order(B),                             execute())
  :: step(B == awaited && m.executed,                           hear())
  :: step(_pid == 0 && last_beat != 0,                          forget_group())
  :: step(B <= granted && !revoked[B],                          revoked[B] = true)
  :: step(B <= granted && left[B] > 0 && !revoked[B],           left[B] = TTL)  /* By its handle. */
  od
}
