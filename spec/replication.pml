/* Pipelined no-ops, the choice of one best log, catching up, handover and session change. Disks
 * forget nothing here; restart.pml is about those that do.
 *
 * Bounds: REPLICAS, VIEWS, SLOTS (up to 4) and STANDBYS (up to 2).
 *
 * No replica is marked as the leader. view[v].decided is the log in the leader's memory, and the
 * leader's disk follows it like any other. So any replica may lead any view, or several in a row,
 * and it may tell others of a no-op that it then loses in a crash. */

#include "log.pml"

mtype = { /* Flaws */
  VotesWithoutDigest, NoOpsOutOfOrder, RankWithoutNoOp, RankWithoutView, LeaderResumesView,
  StartViewReplayed, ViewBeforeLog, CatchUpDropsTail, StampBeforeSaved, StampsOfAnySession,
  HandoverWithoutPromises
};
mtype = { /* Goals */
  NoOpOverwritesStamp, ShorterLogWins, CatchUpFromLaterView, LastViewSavesNoOp,
  SessionNumberReused, SecondStandbyStamps, ThirdSessionOpens
};

typedef Replica {
  byte promised = 1;
  byte last_normal = 1;
  short log;
  byte voted[VIEWS + 1];    /* In each view, the last slot for which it ever voted as the leader. */
  bool answered[VIEWS + 1]
};

typedef View {
  bool started;
  short start;              /* The log of its StartView. Before that, the best one so far, */
  byte rank;                /* and that one's rank. */
  short decided
};

#include "group.pml"

View view[VIEWS + 1];
short saved;                /* The longest log that any quorum has voted for. */
short granted[3];           /* For each standby, the log that ends by opening its session. */

hidden byte r, v, slot, count, agreed, rank, noop, my_noop;
hidden byte saved_log_changed, session_shared, stamp_outside_session;
hidden short prefix;

#define normal        (view[V].started && me.promised == V && me.last_normal == V)
#define has_room(log) (length(log) < SLOTS)

/* ---- Sequencers. Number 0 has session 1. One that has a session has stamped all its slots. */

#define stamp_fits(q) \
  ((q == 0 || granted[q] != EMPTY) && has_room(me.log) && length(me.log) >= length(granted[q]) && \
   (session(me.log) == session(granted[q]) || FLAW == StampsOfAnySession))

inline grant(opened) {
  printf("Sequencer %d starts to stamp session %d\n", opened % 10 - OPENING(0), session(opened));
  granted[opened % 10 - OPENING(0)] = opened;
  session_shared = session(granted[1]) == session(granted[2]);
  assert(!session_shared)
}

/* ---- Votes, and what they save */

inline save() {
  printf("    View %d has saved %d\n", V, prefix);
  saved_log_changed = !starts(prefix, saved);
  assert(!saved_log_changed);
  stamp_outside_session = is_stamp(prefix % 10) && prefix % 10 != STAMP(owner(prefix));
  assert(!stamp_outside_session);
  probe(LastViewSavesNoOp, V == VIEWS && prefix % 10 == NOOP && prefix > view[V].start);
  probe(SecondStandbyStamps, prefix % 10 == STAMP(2));
  probe(ThirdSessionOpens, session(prefix) == 3);

  saved = prefix;
  if
  :: opens(saved) -> grant(saved)
  :: else
  fi
}

/* A vote carries the digest of the whole prefix, so it counts as far as the two logs agree. */
inline vote() {
  find_agreement(me.log, view[V].decided, agreed);
  me.voted[V] = max(me.voted[V], (FLAW == VotesWithoutDigest -> length(me.log) : agreed));
  for (slot : 1 .. SLOTS) {
    prefix = up_to(view[V].decided, slot);
    count_replicas(replica[r].voted[V] >= slot);
    if
    :: count >= MAJORITY && !starts(saved, prefix) -> save()
    :: else
    fi
  }
}

/* ---- The leader. Its log only grows, and growing sooner only lets more happen. So it decides
 * every slot as its view starts, guessing which stamps will come. */

inline decide(new_entry) { view[V].decided = extended(view[V].decided, new_entry) }

inline decide_the_rest() {
  do
  :: has_room(view[V].decided) ->
     if
     :: decide(NOOP)
     :: session(view[V].decided) == 1 || FLAW == StampsOfAnySession -> decide(STAMP(0))
     :: session(view[V].decided) > 1 -> decide(STAMP(1))
     :: session(view[V].decided) > 1 && STANDBYS == 2 -> decide(STAMP(2))
     fi
  :: else -> break
  od;
  printf("The leader of view %d will write %d\n", V, view[V].decided)
}

inline forget_last_entry() {
  printf("The leader of view %d restarts without its last entry, and carries on\n", V);
  view[V].decided = view[V].decided / 10;
  each_replica(r) { replica[r].voted[V] = min(replica[r].voted[V], SLOTS - 1) }
}

/* ---- A replica's log */

inline append_stamp(sequencer) {
  me.log = extended(me.log, STAMP(sequencer));
  printf("%c appends a stamp and has %d\n", NAME(R), me.log);
  vote()
}

/* GapCommit: the leader's first no-op after my last, if my log reaches it. I may or may not know
 * how much of my log is saved, and if I do, I pass over the no-ops in that part. */
inline learn_noop(knows_sync_point) {
  find_last_noop(me.log, my_noop);
  find_agreement(me.log, saved, agreed);
  my_noop = max(my_noop, knows_sync_point * agreed);
  noop = 0;
  for (slot : my_noop + 1 .. min(SLOTS, length(me.log) + 1)) {
    if
    :: entry(view[V].decided, slot) == NOOP && (noop == 0 || FLAW == NoOpsOutOfOrder) -> noop = slot
    :: else
    fi
  }
  if
  :: noop != 0 ->
     probe(NoOpOverwritesStamp, noop < length(me.log));
     me.log = (noop > length(me.log) -> extended(me.log, NOOP) : with_noop(me.log, noop));
     printf("%c learns the no-op at %d and has %d\n", NAME(R), noop, me.log);
     vote()
  :: else
  fi
}

/* At any time, and whichever view saved it: the first saved entry that I lack. A snapshot is
 * several of these steps. */
inline catch_up() {
  find_agreement(me.log, saved, agreed);
  me.log = up_to(saved, agreed + 1);
  printf("%c takes in saved entries and has %d\n", NAME(R), me.log);
  probe(CatchUpFromLaterView, normal && !starts(view[V].decided, me.log));
  if
  :: normal -> vote()
  :: else
  fi
}

inline drop_unsaved_tail() {
  me.log = saved;
  printf("%c loads a snapshot and has %d\n", NAME(R), me.log)
}

/* ---- View change */

/* DoViewChange. The best log has the highest last normal view, then the latest no-op, and then is
 * the longest. */
inline promise() {
  printf("%c promises view %d with %d from view %d\n", NAME(R), V, me.log, me.last_normal);
  me.promised = V;
  me.answered[V] = true;
  find_last_noop(me.log, my_noop);
  rank = 25 * (FLAW == RankWithoutView -> 1 : me.last_normal) +
          5 * (FLAW == RankWithoutNoOp -> 0 : my_noop) + length(me.log);
  if
  :: rank > view[V].rank ->
     probe(ShorterLogWins, rank / 25 == view[V].rank / 25 && rank % 5 < view[V].rank % 5);
     view[V].rank = rank;
     view[V].start = me.log
  :: else
  fi
}

#define may_start (!view[V].started && (V == 1 || how_many(answered[V]) >= MAJORITY))
#define may_open(q) (q <= STANDBYS && V > 1 && has_room(view[V].start) && !names(view[V].start, q))

inline open_session(standby) {
  view[V].start = extended(view[V].start, OPENING(standby));
  if
  :: FLAW == StampBeforeSaved -> grant(view[V].start)
  :: else
  fi;
  probe(SessionNumberReused, standby == 2 && view[V - 1].started &&
                             view[V - 1].start == view[V].start - OPENING(2) + OPENING(1))
}

inline start_view() {
  if
  :: may_open(1) -> open_session(1)
  :: may_open(2) -> open_session(2)
  :: true
  fi;
  printf("    View %d starts from %d\n", V, view[V].start);
  view[V].started = true;
  view[V].decided = view[V].start;
  decide_the_rest()
}

/* A handover only spares the followers a timeout, and this model has none: promise() needs no
 * reason. The flaw is the shortcut, in which the heir starts from all that the leader had. */
inline hand_over_without_promises(old) {
  printf("The leader of view %d hands over to view %d, which starts from %d\n", old, V,
         view[old].decided);
  view[V].started = true;
  view[V].start = view[old].decided;
  view[V].decided = view[old].decided
}

#define may_install (view[V].started && me.promised <= V && (!normal || FLAW == StartViewReplayed))

inline install(new_log) {
  me.promised = V;
  me.last_normal = V;
  me.log = new_log;
  printf("%c installs view %d with %d\n", NAME(R), V, me.log);
  vote()
}

/* Clears what no rule will read again, so that states which differ only there are one. */
inline tidy() {
  for (v : 1 .. VIEWS) {
    find_agreement(saved, view[v].decided, agreed);
    view[v].rank = (view[v].started -> 0 : view[v].rank);
    each_replica(r) {
      replica[r].answered[v] = replica[r].answered[v] && !view[v].started;
      replica[r].voted[v] = (replica[r].voted[v] > agreed -> replica[r].voted[v] : 0)
    }
  }
}

active [VIEWS * REPLICAS] proctype ReplicaInView() {
  do
  :: step(normal && stamp_fits(0), append_stamp(0))
  :: step(normal && stamp_fits(1), append_stamp(1))
  :: step(normal && stamp_fits(2), append_stamp(2))
  :: step(normal,                  learn_noop(false))
  :: step(normal,                  learn_noop(true))
  :: step(me.promised == V && !starts(me.log, saved), catch_up())

  :: step(V > 1 && !view[V].started && me.promised < V, promise())
  :: choice(R == 0 && may_start, start_view())
  :: step(may_install, install(view[V].start))

  :: step(FLAW == ViewBeforeLog && may_install, install(EMPTY))
  :: step(FLAW == CatchUpDropsTail && me.promised == V, drop_unsaved_tail())
  :: step(FLAW == HandoverWithoutPromises && R == 0 && view[1].started && !view[V].started,
          hand_over_without_promises(1))
  :: choice(FLAW == LeaderResumesView && R == 0 && view[V].started && has_room(saved) &&
            has_room(view[V].start), forget_last_entry(); decide_the_rest())
  od
}
