/* A group that changes its members, one voter at a time, while removed machines go on running.
 *
 * Bounds: REPLICAS places, of which the first FOUNDERS vote in view 1; VIEWS; and FAULTS, the number
 * of power cuts, wipes and old copies. With REFILL=1 a second machine may fill the last place.
 * Two more narrow a long search: the machines in the set CUT_OFF install only the last view,
 * and the digits of CHANGES say which place each view changes, from 1, or 0 for none.
 *
 * Each view adds one entry to the log that it starts from, so a view's number also names a log. That
 * entry may change the voters. A place that is not a voter's is a learner's or a removed machine's,
 * and either may follow, vote and promise. An election is one step: restart.pml shows that the
 * promises which count all stood at one moment. Views run one after another, since a step in an
 * earlier view, by a machine that has not promised the later one, could as well have come first.
 *
 * The assumption is that at most f disks have forgotten something and not been verified since. When
 * a group grows, its higher f applies once all of its voters have had the change. */

mtype = { /* Flaws */
  ChangeBeforeUpheld, TwoVotersAtOnce, HalfIsMajority, LearnersVoteCounts, LearnersPromiseCounts,
  QuorumOfCandidatesGroup, GroupFromCatchUp, RemovedMachineCounts, ToleratesMoreAtOnce
};
mtype = { /* Goals */
  GrowsToFive, ShrinksToThree, ChangeIsUndone, RefilledPlaceSaves, FourResumeAfterPowerCut,
  OldCopyOfFormerGroup
};
mtype = { Verified, Unproven, Lost };

#ifndef CUT_OFF
#define CUT_OFF 0
#endif

#define MACHINES (REPLICAS + REFILL)
#define LAST     (REPLICAS - 1)  /* The place that may be refilled, and its first machine. */
#define NOBODY   MACHINES
#define ALL      ((1 << FOUNDERS) - 1)

typedef Replica {
  byte last_normal = 1;
  byte log = 1;
  mtype trust = Verified;
  bool forgot;  /* The truth, which the protocol cannot see. */
  bool listed   /* This incarnation is on the roster of the latest view. */
};

typedef View {
  short entries;       /* The views whose entries its log holds. */
  byte voters = ALL;   /* A set of places. */
  byte made_in;        /* The view whose entry named those voters. */
  byte holder = LAST;  /* The machine that has the last place's generation. */
  byte votes;          /* A set of places. Once the view is over, only the learners'. */
  bool upheld;
  bool renewed         /* Its leader has gone on to a view that changes the members. */
};

#include "group.pml"

View view[VIEWS + 1];
byte latest = 1;
byte saved = 1;
byte faults;
byte allowance = (FOUNDERS - 1) / 2;

hidden byte r, count, best, group, next, verified, unproven, lost, suspect, saved_log_changed;

#define size(set)      (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define tolerated(set) ((size(set) - 1) / 2)
#define majority(set)  ((size(set) + 2 - (FLAW == HalfIsMajority)) / 2)
#define place(r)       min(r, LAST)
#define started(v)     (v <= latest)
#define holds(log, v)  (v == 1 && log != 0 || has(view[log].entries, v))
#define has_place(r, v) (r < LAST || view[v].holder == r || FLAW == RemovedMachineCounts)
#define counted(v)     (view[v].votes & (FLAW == LearnersVoteCounts -> 255 : view[v].voters))

/* ---- The normal path */

inline save() {
  printf("    View %d has saved its log\n", V);
  saved_log_changed = !holds(V, saved) && !holds(saved, V);
  assert(!saved_log_changed);
  probe(GrowsToFive, size(view[V].voters) == 5);
  probe(ShrinksToThree, size(view[V].voters) == 3);
  probe(ChangeIsUndone, view[V - 1].made_in == V - 1 && view[V].made_in == 0);
  probe(RefilledPlaceSaves, R == REPLICAS && has(view[V].voters, LAST));
  view[V].upheld = true;
  saved = (holds(V, saved) -> V : saved);
  if
  :: counted(V) == view[V].voters || FLAW == ToleratesMoreAtOnce ->
     allowance = tolerated(view[V].voters)
  :: else
  fi
}

inline install() {
  printf("%c installs view %d\n", NAME(R), V);
  if
  :: me.listed ->
     probe(OldCopyOfFormerGroup, me.forgot && me.trust == Unproven && view[saved].made_in != 0);
     me.trust = Verified;
     me.forgot = false
  :: else
  fi;
  me.listed = false;
  me.last_normal = V;
  me.log = (holds(me.log, V) -> me.log : V);
  if
  :: me.trust == Verified && has_place(R, V) ->
     add(view[V].votes, place(R));
     if
     :: size(counted(V)) >= majority(view[V].voters) -> save()
     :: else
     fi
  :: else
  fi
}

/* Saved entries and snapshots are taken in without their view, and so without its generations. */
inline catch_up() {
  printf("%c fetches the saved log of view %d\n", NAME(R), V);
  me.log = V
}

/* ---- View change */

#define rank(r) (replica[r].last_normal * (VIEWS + 1) + replica[r].log)
#define chosen  replica[best]

/* Sets `best`, and the `group` in which the promises of `quorum` are counted. */
inline count_promises() {
  best = NOBODY;
  each_replica(r) {
    if
    :: has(quorum, r) && best == NOBODY -> best = r; group = view[replica[r].log].voters
    :: has(quorum, r) && best != NOBODY && rank(r) > rank(best) -> best = r
    :: else
    fi
  }
  group = (FLAW == QuorumOfCandidatesGroup -> group : view[chosen.log].voters);
  verified = 0; unproven = 0; lost = 0;
  each_replica(r) {
    if
    :: has(quorum, r) && (has(group, place(r)) || FLAW == LearnersPromiseCounts) &&
       has_place(r, chosen.last_normal) ->
       verified = verified + (replica[r].trust == Verified);
       unproven = unproven + (replica[r].trust == Unproven);
       lost = lost + (replica[r].trust == Lost)
    :: else
    fi
  }
  suspect = min(unproven, max(tolerated(group) - lost, 1))
}

#define is_quorum (chosen.log != 0 && verified + unproven - suspect >= majority(group) && \
                   (chosen.last_normal >= view[chosen.log].made_in || FLAW == GroupFromCatchUp))

/* Only the leader of an upheld view changes the members, in the view with which it renews that one.
 * It promotes only a learner that has voted there. */
#define before view[chosen.last_normal]
#define may_change \
  (!before.renewed && size(next) >= 3 && count <= tolerated(next) && \
   (chosen.last_normal == 1 || (before.upheld || FLAW == ChangeBeforeUpheld) && \
                               (next & ~before.voters & ~before.votes) == 0))

inline start_view() {
  printf("    View %d starts from the log of view %d, with the voters", V, chosen.log);
  each_replica(r) {
    if
    :: has(next, r) -> printf(" %c", NAME(r))
    :: else
    fi;
    replica[r].listed = has(quorum, r) && replica[r].trust != Verified
  }
  printf("\n");
  probe(FourResumeAfterPowerCut, unproven == 4 && size(group) == 4);
  view[V].entries = view[chosen.log].entries | 1 << V;
  view[V].voters = next;
  view[V].made_in = (change != 0 -> V : view[chosen.log].made_in);
  /* A removal voids the place's generation, and the next view gives the new machine its own. */
  view[V].holder = (!REFILL || has(next, LAST) -> before.holder : (change == 0 -> REPLICAS : NOBODY));
  before.renewed = before.renewed || change != 0;
  allowance = min(allowance, tolerated(next));
  view[latest].votes = view[latest].votes & ~view[latest].voters;
  latest = V
}

#define power_of_ten(n) ((has(n, 0) -> 10 : 1) * (has(n, 1) -> 100 : 1) * (has(n, 2) -> 10000 : 1))

inline elect() {
  select(quorum : 3 .. (1 << MACHINES) - 1);
#ifdef CHANGES
  change = CHANGES / power_of_ten(VIEWS - V) % 10;
#else
  select(change : 0 .. REPLICAS);
#endif
  d_step {
    count_promises();
    if
    :: is_quorum ->
       next = view[chosen.log].voters ^ (change == 0 -> 0 : (FLAW == TwoVotersAtOnce -> 3 : 2) << change >> 2);
       count_replicas(replica[r].forgot);
       if
       :: change == 0 || may_change -> start_view()
       :: else
       fi
    :: else
    fi;
    quorum = 0;
    change = 0
  }
}

/* ---- Faults */

inline lose_power() {
  printf("All machines lose power\n");
  faults++;
  each_replica(r) {
    replica[r].trust = (replica[r].trust == Lost -> Lost : Unproven);
    replica[r].listed = false
  }
  skip
}

inline lose_disk(looks, goes_back_to) {
  printf("%c forgets all views after %d\n", NAME(R), goes_back_to);
  faults++;
  me.last_normal = goes_back_to;
  me.log = goes_back_to;
  me.trust = looks;
  me.forgot = true;
  me.listed = false
}

#define cut_off    (has(CUT_OFF, R) && V < VIEWS)
#define may_fail   (started(V) && faults < FAULTS)
#define forgot(r)  (r < MACHINES && replica[r % MACHINES].forgot)
#define may_forget (may_fail && forgot(0) + forgot(1) + forgot(2) + forgot(3) + forgot(4) < allowance)

active [VIEWS * MACHINES] proctype ReplicaInView() {
  byte quorum, change;
  do
  :: d_step { V == latest && me.last_normal < V && !cut_off -> install() }
  :: d_step { REFILL && V == saved && !holds(me.log, V)     -> catch_up() }
  :: atomic { R == 0 && V == latest + 1                     -> elect() }

  :: d_step { may_fail && _pid == 0 -> lose_power() }
  :: d_step { may_forget && V == 1  -> lose_disk(Lost, 0) }
  :: d_step { may_forget            -> lose_disk(Unproven, V) }
  od
}
