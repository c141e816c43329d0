/* Accepted losses, with a careless operator: one who gives any order at any time, gives it again,
 * stops at any step, puts an empty disk or an old copy in a replica's place, puts the real disk
 * back, and makes a majority of the disks again with `init`.
 *
 * There are three places and four disks: D is an empty stand-in for C, and only one of those two
 * runs at a time. The other models show that the disks of one history agree, so here a majority of
 * them starts a view, or saves a write, in one step. There is one lease. Nothing depends on how
 * long a step takes. A sequencer may sleep through an accepted loss, and stamp on until its session
 * lapses, which is before the new history's wait ends. Sequencers hear of every other new session,
 * or restart. The first set of disks has a founder, so it begins with a name and without a wait.
 *
 * Bounds: ATTEMPTS runs of the command, GRANTS grants, RESTARTS restarts or changes of disk, and
 * OLD_COPIES rollbacks, and INITS further sets of disks. With old copies only tokens are judged,
 * since the stand-in may be a second forgotten disk. So too once both sides of a loss have served. */

mtype = { None };
mtype = { /* Flaws */
  NoFloorInNewSession, SessionNeverLapses, NoFloorForUnproven, NoWait, MinorityInvites,
  LaterHistoryAlwaysWins, OrderOutlivesItsTime, JoinerKeepsItsVote, NamesMix, FirstSessionUndated,
  SecondSetDoesNotWait
};
mtype = { /* Goals */
  NewHistoryGrants, AbandonedAttemptIsIgnored, OldDiskJoinsAndVotes, SecondAttemptGrants,
  SecondSetGrants, SleeperStampsBeforeItLapses
};
#ifndef FLAW
#define FLAW None
#endif
#ifndef GOAL
#define GOAL None
#endif

#ifndef INITS
#define INITS 0
#endif

#define DISKS    4
#define REAL     2
#define STAND_IN 3
#define UNNAMED  255
#define NOBODY   255
#define TICK     (GRANTS + 1)  /* The date moves faster than tokens are issued. */

typedef Disk {
  byte origin;      /* Its history, named by the date on which that began. */
  byte birth;       /* The name of its log: the date of its first session, or UNNAMED. */
  bool second_set;  /* Its generation, and those that it knows, go back to a second `init`. */
  byte resumed;     /* The date of that, or of its last session. */
  byte token;       /* The highest that it knows. */
  byte last_grant;  /* The number of the last grant that it helped to save. */
  byte outlasts;    /* It grants nothing until the grants up to this number have expired. */
  bool waiting;     /* The wait of its history has yet to begin. */
  bool votes = true;
  bool unproven;
  bool established; /* It has been in a view of its history. */

  /* In memory. */
  bool serving;     /* It has been in a view since it started. */
  byte order;       /* The origin that it has been told to take, */
  bool overdue      /* by an order whose time is over. Only for the flaw that keeps it. */
};

Disk disk[DISKS];
byte absent = STAND_IN;
byte date, attempts, grants, restarts, old_copies, inits;
byte session;              /* The date of the one that a sequencer stamps for. */
byte sleeper = NOBODY;     /* The same, for one that has not heard of an accepted loss. */
bool sleeper_stamped;
byte attempt;              /* The origin that the running command has drawn, */
byte addressed;            /* and the set of disks that answered it. */
byte with_stand_in;        /* The set of attempts that gave C's place to D. */
byte took_effect;          /* Those that a majority has obeyed. */
byte number_of[16];        /* Of the attempt with this origin. */
byte waits_out[ATTEMPTS + 1];  /* How many grants came before its first view. */
byte highest_token;
byte believed;             /* The number of the grant in which a client believes, or 0. */
bool put_back;             /* C has returned after D had taken its place in a new history. */

hidden byte d, may_vote;
hidden byte goal_reached, token_repeated, two_believers, saved_write_dropped, place_shared;
hidden byte dormant_attempt_acted;

#define max(a, b)   ((a) > (b) -> (a) : (b))
#define has(set, i) ((set) >> (i) & 1)
#define NAME(i)     ('A' + (i))

/* There is one process for each pair of disks. */
#define I    (_pid / DISKS)
#define J    (_pid % DISKS)
#define me   disk[I]
#define peer disk[J]

#define runs(i)       ((i) != absent)
#define takes_part(i) (runs(i) && (disk[i].order == 0 || disk[i].overdue))
#define pair          (I != J && runs(I) && runs(J))
#define counts(i)     (disk[i].votes && ((i) != STAND_IN || disk[i].origin != 0))
#define majority      (pair && takes_part(I) && takes_part(J) && me.origin == peer.origin && \
                       (me.birth == peer.birth || FLAW == NamesMix) && counts(I) && counts(J))
#define has_sequencer (me.resumed == session || me.resumed == sleeper)
#define in_view       (majority && me.serving && peer.serving && me.resumed == peer.resumed && \
                       has_sequencer)
#define must_open_session \
  (me.birth == UNNAMED || (!me.serving && !peer.serving) || \
   ((me.unproven || peer.unproven) && FLAW != NoFloorForUnproven))
#define has_floor \
  (me.birth == UNNAMED -> FLAW != FirstSessionUndated : \
                          must_open_session || FLAW != NoFloorInNewSession)
#define holds_place(i, origin) \
  ((i) < REAL || ((i) == STAND_IN) == has(with_stand_in, number_of[origin]))

inline probe(goal, condition) {
  goal_reached = GOAL == goal && (condition);
  assert(!goal_reached)
}

/* ---- Service */

/* Logs of different names have no order, so either could win. */
inline agree() {
  if
  :: me.birth == peer.birth ->
     me.token = max(me.token, peer.token);
     me.resumed = max(me.resumed, peer.resumed);
     me.outlasts = max(me.outlasts, peer.outlasts);
     me.waiting = me.waiting && peer.waiting
  :: else
  fi
}

inline copy_to_peer() {
  peer.birth = me.birth;
  peer.token = me.token;
  peer.resumed = me.resumed;
  peer.outlasts = me.outlasts;
  peer.waiting = me.waiting
}

inline start_view() {
  printf("%c and %c start a view of history %d\n", NAME(I), NAME(J), me.origin);
  agree();
  if
  :: must_open_session || !has_sequencer ->
     date++;
     sleeper = (me.waiting && me.birth != UNNAMED && session < me.origin -> session : NOBODY);
     session = date;
     me.resumed = date;
     me.token = max(me.token, (has_floor -> date * TICK : 0));
     me.birth = (me.birth == UNNAMED -> date : me.birth)
  :: else
  fi;
  if
  :: me.waiting ->
     me.waiting = false;
     me.outlasts = (FLAW == NoWait -> 0 : grants);
     waits_out[number_of[me.origin]] = (me.established || peer.established ->
                                        waits_out[number_of[me.origin]] : grants)
  :: else
  fi;
  copy_to_peer();
  me.serving = true; me.established = true; me.unproven = false;
  peer.serving = true; peer.established = true; peer.unproven = false
}

#define unexpired (believed != 0 && believed <= max(me.outlasts, peer.outlasts))

inline grant() {
  agree();
  if
  :: me.resumed == sleeper -> sleeper_stamped = true
  :: else                  -> sleeper = (FLAW == SessionNeverLapses -> sleeper : NOBODY)
  fi;
  me.token++;
  printf("%c and %c grant the lease with token %d\n", NAME(I), NAME(J), me.token);
  token_repeated = me.token <= highest_token;
  assert(!token_repeated);
  two_believers = believed != 0 && !put_back && old_copies == 0;
  assert(!two_believers);
  probe(NewHistoryGrants, me.origin != 0 && grants > 0);
  probe(SecondSetGrants, inits > 0 && me.origin == 0 && me.birth != 0 && grants > 0);
  probe(SleeperStampsBeforeItLapses, sleeper_stamped);
  probe(SecondAttemptGrants, number_of[me.origin] == 2);
  probe(AbandonedAttemptIsIgnored, me.origin == 0 && disk[0].origin != 0 && !disk[0].established);
  probe(OldDiskJoinsAndVotes, me.origin != 0 && has(with_stand_in, number_of[me.origin]) &&
                              I < REAL && J < REAL && !has(addressed, I));
  highest_token = me.token;
  grants++;
  believed = grants;
  me.outlasts = grants;
  me.last_grant = grants;
  peer.last_grant = grants;
  copy_to_peer()
}

/* ---- From one history to another */

inline enter(history, with_vote) {
  printf("%c enters history %d\n", NAME(I), history);
  saved_write_dropped = me.last_grant > waits_out[number_of[history]] && old_copies == 0 &&
                        !sleeper_stamped;
  assert(!saved_write_dropped);
  me.origin = history;
  me.votes = with_vote;
  me.established = false;
  me.serving = false;
  me.last_grant = 0;
  me.order = 0;
  me.overdue = false;
  place_shared = disk[REAL].origin == history && disk[STAND_IN].origin == history &&
                 disk[REAL].votes && disk[STAND_IN].votes;
  assert(!place_shared)
}

inline begin_history() {
  enter(attempt, true);
  me.unproven = false;
  me.birth = attempt;
  me.resumed = attempt;
  me.token = attempt * TICK;
  me.outlasts = 0;
  me.waiting = true
}

inline take_snapshot() {
  me.birth = peer.birth;
  me.second_set = peer.second_set;
  me.resumed = peer.resumed;
  me.token = peer.token;
  me.outlasts = peer.outlasts;
  me.waiting = peer.waiting
}

inline obey() {
  enter(peer.origin, true);
  me.unproven = false;
  took_effect = took_effect | 1 << number_of[peer.origin];
  take_snapshot()
}

inline join() {
  dormant_attempt_acted = !has(took_effect, number_of[peer.origin]);
  assert(!dormant_attempt_acted);
  may_vote = counts(I) && me.second_set == peer.second_set &&
             (holds_place(I, peer.origin) || FLAW == JoinerKeepsItsVote);
  enter(peer.origin, may_vote);
  take_snapshot()
}

#define invites (peer.origin > me.origin && (peer.established || FLAW == MinorityInvites) && \
                 (peer.origin > me.resumed || FLAW == LaterHistoryAlwaysWins))

/* ---- The operator */

inline run_command() {
  attempts++;
  date++;
  attempt = date;
  number_of[attempt] = attempts;
  addressed = 1 << I | 1 << J;
  with_stand_in = with_stand_in | has(addressed, STAND_IN) << attempts;
  printf("The operator accepts a loss for %c and %c, as history %d\n", NAME(I), NAME(J), attempt)
}

inline take_order() {
  printf("%c takes the order for history %d\n", NAME(I), attempt);
  me.order = attempt;
  me.last_grant = 0;  /* The operator has accepted the loss of all that came before. */
  me.overdue = false
}

inline forget_order(i) {
  disk[i].overdue = FLAW == OrderOutlivesItsTime && disk[i].order != 0;
  disk[i].order = (disk[i].overdue -> disk[i].order : 0);
  addressed = (disk[i].origin == attempt -> addressed : addressed & ~(1 << i))
}

inline restart() {
  printf("%c restarts\n", NAME(I));
  restarts++;
  me.serving = false;
  forget_order(I)
}

inline change_disk() {
  printf("The operator stops %c, and starts %c in its place\n", NAME(I), NAME(absent));
  restarts++;
  forget_order(I);
  put_back = put_back || (I == STAND_IN && me.origin != 0 && me.votes);
  absent = I;
  me.serving = false
}

inline roll_back() {
  printf("%c is replaced by an old copy\n", NAME(I));
  old_copies++;
  me.second_set = false;
  me.origin = 0; me.birth = 0; me.resumed = 0; me.token = 0; me.outlasts = 0; me.waiting = false;
  forget_order(I);
  me.serving = false;
  me.unproven = true
}

inline make_again(i) {
  forget_order(i);
  addressed = addressed & ~(1 << i);
  disk[i].origin = 0; disk[i].birth = UNNAMED; disk[i].resumed = 0; disk[i].token = 0;
  disk[i].last_grant = 0; disk[i].outlasts = 0;
  disk[i].waiting = FLAW != SecondSetDoesNotWait;  /* It is no founder. */
  disk[i].votes = true; disk[i].unproven = true; disk[i].established = false;
  disk[i].second_set = true; disk[i].serving = false
}

inline init_again() {
  printf("The operator makes A and B again, under the same keys\n");
  inits++;
  make_again(0);
  make_again(1)
}

/* Any replica may be without a working leader at any time, and so take an order or an invitation.
 * The command tells one replica to begin once it has seen a majority with its order. */
#define step(guard, action) d_step { (guard) -> action }
#define alone (I == J && runs(I))

active [DISKS * DISKS] proctype PairOfDisks() {
  do
  :: step(majority && !in_view && date < 15,                 start_view())
  :: step(in_view && I < J && grants < GRANTS && !unexpired, grant())
  :: step(_pid == 0 && believed != 0,                        believed = 0)
  :: step(_pid == 0 && sleeper != NOBODY,                    sleeper = NOBODY)

  :: step(pair && I < J && attempts < ATTEMPTS && date < 15, run_command())
  :: step(alone && has(addressed, I) && me.order != attempt && me.resumed < attempt,
          take_order())
  :: step(pair && attempt != 0 && me.order == attempt && peer.order == attempt, begin_history())
  :: step(pair && me.order != 0 && peer.origin == me.order,  obey())
  :: step(pair && me.order == 0 && invites,                  join())
  :: step(alone && me.order != 0 && !me.overdue,             forget_order(I))

  :: step(alone && restarts < RESTARTS,                      restart())
  :: step(alone && I >= REAL && restarts < RESTARTS,         change_disk())
  :: step(alone && I <= REAL && old_copies < OLD_COPIES,     roll_back())
  :: step(_pid == 0 && inits < INITS,                        init_again())
  od
}
