/* Reads that bypass the log (docs/internals/reads.md). One read is open at a time, at any sequencer that has
 * ever had a session, while writes, elections and one wipe go on. Any vote may arrive at any time.
 *
 * VOTERS, LEARNERS, VIEWS, SLOTS and WIPES bound the search. A log is a decimal number, and each
 * digit is the view that wrote that slot. An election takes the best log of a verified majority in
 * one step, which restart.pml and members.pml justify. */

mtype = { /* Flaws */
  None, LeaderAloneConfirms, ConfirmationBeforeRead, UnverifiedConfirms,
  LearnerConfirms, AnyViewConfirms, FollowerDoesNotWait, SpeculativeStateRead,
  SavedSlotWithoutDigest, ResultAheadOfCertificate, FloorOfLatestView
};
mtype = { /* Goals */ ReadBesideUnsavedWrite, ReadInSecondSession, ReadAcrossViews };

#ifndef FLAW
#define FLAW None
#endif
#ifndef GOAL
#define GOAL None
#endif

#define REPLICAS (VOTERS + LEARNERS)
#define forbid(what, condition) what = (condition); assert(!what)
#define length(log)   ((log > 0) + (log > 9) + (log > 99))
#define cut(log, n)   (length(log) <= n -> log : (length(log) == n + 1 -> log / 10 : (n == 1 -> log / 100 : 0)))
#define holds(log, prefix) (cut(log, length(prefix)) == prefix)
#define leader(v)     ((v - 1) % VOTERS)
#define count(set)    ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1))

/* The replicas. */
byte promised[REPLICAS] = 1, normal[REPLICAS] = 1;
short entries[REPLICAS];
byte sync_point[REPLICAS];
byte wiped;                     /* A set. They follow, but are not verified again. */

/* The views. A session is named by the view that opened it. */
byte session[VIEWS + 1];        /* Zero until the view has started. */
byte opened_at[VIEWS + 1] = 1;  /* A sequencer's certificates cover all earlier sessions. */
short leaders_log[VIEWS + 1];
byte voted[(VIEWS + 1) * REPLICAS];
short saved;

/* The sequencers. */
byte certified_view[VIEWS + 1], certified_slot[VIEWS + 1], highest_saved[VIEWS + 1];
byte answered;                  /* The latest slot that any client has seen. */

/* The read. */
byte at;                        /* Its sequencer, or zero. */
byte must_see, told, first_view;
byte confirmed[VIEWS + 1];      /* Sets. */
bool has_result;
short result;

hidden byte i, n, best, stale_read, unsaved_state_read, saved_log_changed, goal_reached;

#define may_vote(r) (normal[r] == promised[r] && !(wiped >> r & 1))
#define votes_for(v, slot) ((voted[v * REPLICAS] >= slot) + (voted[v * REPLICAS + 1] >= slot) + \
  (voted[v * REPLICAS + 2] >= slot) + (VOTERS == 5 ->                                          \
  (voted[v * REPLICAS + VOTERS - 2] >= slot) + (voted[v * REPLICAS + VOTERS - 1] >= slot) : 0))
#define is_saved(v, slot) (voted[v * REPLICAS + leader(v)] >= slot && 2 * votes_for(v, slot) > VOTERS)

inline vote(r) {
  n = normal[r];
  voted[n * REPLICAS + r] = length(entries[r]);
  for (i : 1 .. SLOTS) {
    if
    :: is_saved(n, i) && i > length(saved) ->
       forbid(saved_log_changed, !holds(leaders_log[n], saved));
       saved = cut(leaders_log[n], i);
       printf("    View %d has saved %d\n", n, saved)
    :: else
    fi
  }
}

inline write(r) {
  entries[r] = entries[r] * 10 + normal[r];
  leaders_log[normal[r]] = entries[r];
  printf("Leader %d executes %d\n", r, entries[r]);
  vote(r)
}

inline follow(r, v) {
  entries[r] = (normal[r] == v -> cut(leaders_log[v], (length(entries[r]) + 1)) : leaders_log[v]);
  promised[r] = v;
  normal[r] = v;
  printf("%d has %d in view %d\n", r, entries[r], v);
  if :: may_vote(r) && r < VOTERS -> vote(r) :: else fi
}

#define stands(r, v)  (promised[r] == v && !(wiped >> r & 1))
#define promises(v)   (stands(0, v) + stands(1, v) + stands(2, v) + \
                       (VOTERS == 5 -> stands((VOTERS - 2), v) + stands((VOTERS - 1), v) : 0))

inline start_view(r, v, new_session) {
  best = r;
  for (i : 0 .. VOTERS - 1) {
    best = (stands(i, v) && normal[i] * 1000 + entries[i] > normal[best] * 1000 + entries[best] -> i : best)
  };
  session[v] = (new_session -> v : session[normal[best]]);
  leaders_log[v] = entries[best];
  opened_at[v] = (new_session && entries[best] > 0 -> length(entries[best]) : 1);
  printf("    View %d starts from %d, in session %d\n", v, entries[best], session[v]);
  follow(r, v)
}

inline wipe(r) {
  printf("%d loses its disk\n", r);
  wiped = wiped | 1 << r;
  promised[r] = 0;
  normal[r] = 0;
  entries[r] = 0;
  sync_point[r] = 0
}

/* Votes are counted afresh in each view. */
#define next_slot(v) (certified_view[session[v]] == v -> certified_slot[session[v]] + 1 : opened_at[session[v]])

inline certify(v) {
  n = session[v];
  certified_slot[n] = next_slot(v);
  certified_view[n] = v;
  highest_saved[n] = (certified_slot[n] > highest_saved[n] -> certified_slot[n] : highest_saved[n]);
  answered = (certified_slot[n] > answered -> certified_slot[n] : answered);
  printf("Sequencer %d answers slot %d in view %d\n", n, certified_slot[n], v)
}

inline begin_read(s) {
  printf("A read reaches sequencer %d\n", s);
  at = s;
  must_see = answered;
  told = (FLAW == FloorOfLatestView -> certified_slot[s] : highest_saved[s]);
  first_view = (GOAL == ReadAcrossViews -> certified_view[s] : 0)
}

#define confirms(r) (normal[r] > 0 && normal[r] == promised[r] && \
  (!(wiped >> r & 1) || FLAW == UnverifiedConfirms) && (r < VOTERS || FLAW == LearnerConfirms) && \
  (at > 0 -> session[normal[r]] == at || FLAW == AnyViewConfirms : FLAW == ConfirmationBeforeRead))

inline confirm(r) {
  printf("%d confirms view %d\n", r, normal[r]);
  n = (FLAW == AnyViewConfirms -> certified_view[at] : normal[r]);
  confirmed[n] = confirmed[n] | 1 << r
}

#define has_told(r) (FLAW == SavedSlotWithoutDigest -> length(entries[r]) >= told \
                                                     : cut(entries[r], told) == cut(saved, told))

inline run_read(r) {
  sync_point[r] = (has_told(r) && told > sync_point[r] -> told : sync_point[r]);
  result = (FLAW == SpeculativeStateRead -> entries[r] : cut(entries[r], sync_point[r]));
  has_result = true;
  printf("%d runs the read on %d\n", r, result)
}

#define CV certified_view[at]
#define is_confirmed ((confirmed[CV] >> leader(CV) & 1) && \
                      (2 * count(confirmed[CV]) > VOTERS || FLAW == LeaderAloneConfirms))

inline end_read() {
  printf("The client reads %d\n", result);
  forbid(unsaved_state_read, !holds(saved, result));
  forbid(stale_read, length(result) < must_see);
  forbid(goal_reached, GOAL == ReadBesideUnsavedWrite && leaders_log[CV] > saved ||
                       GOAL == ReadInSecondSession && at > 1 && length(result) > 1 ||
                       GOAL == ReadAcrossViews && CV > first_view);
  answered = (length(result) > answered -> length(result) : answered);
  at = 0; must_see = 0; told = 0; has_result = false; result = 0;
  for (i : 1 .. VIEWS) { confirmed[i] = 0 }
}

#define step(guard, action) d_step { (guard) -> action; skip }
#define R (_pid % REPLICAS)
#define V (_pid / REPLICAS + 1)
#define may_start (R == leader(V) && V > 1 && session[V] == 0 && stands(R, V) && 2 * promises(V) > VOTERS)

active [REPLICAS * VIEWS] proctype Steps() {
  do
  :: step(_pid == 0 && session[1] == 0,                             session[1] = 1)
  :: step(R == leader(V) && session[V] > 0 && normal[R] == V && may_vote(R) &&
          length(entries[R]) < SLOTS,                               write(R))
  :: step(R != leader(V) && session[V] > 0 && promised[R] <= V,     follow(R, V))
  :: step(R != leader(V) && normal[R] == V && sync_point[R] < length(entries[R]) &&
          is_saved(V, sync_point[R] + 1),                           sync_point[R]++)
  :: step(R < VOTERS && session[1] > 0 && promised[R] < V,          promised[R] = V)
  :: step(may_start,                                                start_view(R, V, false))
  :: step(may_start,                                                start_view(R, V, true))
  :: step(V == 1 && count(wiped) < WIPES,                           wipe(R))
  :: step(R == 0 && session[V] > 0 && certified_view[session[V]] <= V &&
          is_saved(V, next_slot(V)),                                certify(V))
  :: step(R == 0 && at == 0 && certified_view[V] > 0,               begin_read(V))
  :: step(V == 1 && confirms(R),                                    confirm(R))
  :: step(at > 0 && !has_result && normal[R] == V && R != leader(V) && session[V] == at &&
          (may_vote(R) || FLAW == UnverifiedConfirms) &&
          (has_told(R) || FLAW == FollowerDoesNotWait),             run_read(R))
  :: step(_pid == 0 && has_result && is_confirmed &&
          (length(result) <= certified_slot[at] || FLAW == ResultAheadOfCertificate), end_read())
  od
}
