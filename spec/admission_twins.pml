/* generations.pml with the rule of admission.pml and UNVERIFIED_ACKS: no replica is verified before
 * the view's entry is saved, which takes acks that satisfy the quorum formula.
 *
 * Bounds: REPLICAS, VIEWS, and FAULTS: how many power cuts, wipes and inits there are, at any
 * machines. Besides, one place has a second machine, which is empty at first. Both run for ever. With
 * OLD_COPIES, a fault may be an old copy too, and then at most F places have forgotten at any time.
 *
 * There is one write, which any one view may make. If that view saves it, every later view must
 * start with it. restart.pml shows that the promises which count all stood at one moment, so here a
 * view starts in one step. A generation is named by the view that drew it. */

mtype = { /* Flaws */
  NoNewGeneration, AdmittedBeforeUpheld, FormerMachineCounts, FormerMachineVotes,
  GenerationsNotInherited, FreshDiskCounts, CopyRunsElsewhere, FormerMachineCountsAsLost
};
mtype = { /* Goals */
  NewMachineVotes, FailedAdmissionIsForgotten, FormerMachineIsReadmitted, FreshDiskIsAdmitted,
  OldCopyFollowsReplacement
};
mtype = { Verified, Unproven, Lost };

#define MACHINES (REPLICAS + 1)
#define NONE     0
#ifndef OLD_COPIES
#define OLD_COPIES 0
#endif

typedef Replica {
  bool twin;                  /* One of the two that share a place. */
  byte promised = 1;
  byte last_normal = 1;
  bool has_write;
  bool voted;                 /* For the write, in the view that made it. That counts for ever. */
  mtype trust = Verified;
  bool forgot;                /* The truth, which the protocol cannot see. Only with OLD_COPIES. */
  byte generation = 1;        /* This disk's. */
  byte holder[VIEWS + 1] = 1; /* The generation that each view gives this place to. */

  /* Sets of views. */
  byte verified_ack, unproven_ack, lost_ack;
  byte listed;                /* This incarnation is on its roster, */
  byte named                  /* or is its newcomer. */
};

typedef View {
  bool started, upheld, has_write
};

#include "group.pml"

View view[VIEWS + 1];
bool begun, saved;
byte written_in, faults;
byte next, answering, showing_up; /* A machine and two sets of them, while a view starts. */

hidden byte r, v, count, twins, rank, verified, unproven, lost;
hidden byte saved_write_lost;

#define started(v) view[v].started
#define normal     (me.promised == V && me.last_normal == V)

/* What a disk counts as, by the generations of view v. */
#define replaced(r, v)  (v != NONE && replica[r].holder[v] != replica[r].generation)
#define trust_in(r, v)  (replaced(r, v) -> Lost : replica[r].trust)
#define my_trust        trust_in(R, me.last_normal)

/* The others cannot tell the twins apart. Sorting keeps those last. */
#define count_places(condition) \
  count_replicas(condition); r = MACHINES - 2; twins = condition; r++; \
  count = count - (twins && (condition))

/* ---- The normal path */

inline check_later_views() {
  for (v : written_in + 1 .. VIEWS) {
    saved_write_lost = saved && started(v) && !view[v].has_write;
    assert(!saved_write_lost)
  }
}

inline vote() {
  if
  :: (FLAW == FormerMachineVotes -> me.trust : my_trust) == Verified ->
     printf("%c votes in view %d\n", NAME(R), V);
     me.voted = me.voted || me.has_write && written_in == V;
     count_places(replica[r].voted);
     if
     :: count >= MAJORITY ->
        printf("    The write is saved\n");
        probe(NewMachineVotes, me.twin && me.generation > 1);
        saved = true;
        check_later_views()
     :: else
     fi
  :: else
  fi
}

inline append() {
  printf("%c appends the write in view %d\n", NAME(R), V);
  written_in = V;
  me.has_write = true;
  vote()
}

/* ---- View change */

#define best         (rank / 2)  /* The last normal view of the best log. */
#define present      (FLAW == GenerationsNotInherited -> 1 : best)
#define is_fresh(r)  (replica[r].last_normal == NONE && replica[r].trust == Unproven)
#define counts_as(r) (FLAW == FormerMachineCounts || FLAW == FreshDiskCounts && is_fresh(r) -> \
                        replica[r].trust : trust_in(r, present))

#define is_absent(r) (replica[r].trust != Lost && replica[r].last_normal != NONE && \
                      FLAW != FormerMachineCountsAsLost)  /* If it is replaced: a former holder. */

inline tally() {
  rank = 0;
  each_replica(r) {
    rank = max(rank, has(answering, r) * (2 * replica[r].last_normal + replica[r].has_write))
  }
  count_replicas(has(answering, r) && counts_as(r) == Verified); verified = count;
  count_replicas(has(answering, r) && counts_as(r) == Unproven); unproven = count;
  count_replicas(has(answering, r) && counts_as(r) == Lost && !is_absent(r)); lost = count
}

/* A candidate hears one machine in each place. */
#define is_first_in_place(members) (!replica[next].twin || !has(members, MACHINES - 2))
#define may_answer  (replica[next].promised < V && is_first_in_place(answering))
#define may_show_up (replica[next].promised < V && is_first_in_place(showing_up) && \
                     replica[next].last_normal != NONE && \
                     trust_in(next, replica[next].last_normal) == Lost)

inline choose(members, may_join) {
  do
  :: next < MACHINES && may_join -> add(members, next); next++
  :: next < MACHINES -> next++
  :: next == MACHINES -> break
  od;
  next = 0
}

inline start_view() {
  view[V].started = true;
  view[V].has_write = rank % 2;
  each_replica(r) {
    if
    :: has(answering, r) -> replica[r].promised = V; printf("%c promises view %d\n", NAME(r), V)
    :: else
    fi;
    remove_if(showing_up, r, replica[r].last_normal != best)
  }
  printf("    View %d starts from view %d\n", V, best);
  each_replica(r) {
    add(replica[r].listed, V);
    replica[r].holder[V] = replica[r].holder[present];
    if
    :: has(showing_up, r) -> add(replica[r].named, V); printf("    It names %c\n", NAME(r))
    :: else
    fi;
    if
    :: (replica[r].twin -> showing_up >> (MACHINES - 2) : has(showing_up, r)) &&
       FLAW != NoNewGeneration -> replica[r].holder[V] = V
    :: else
    fi
  }
  check_later_views()
}

/* Disks that have never been in a view would begin the cluster anew. That is for `init` to prevent. */
#define is_quorum (best != NONE && verified + unproven - min(unproven, max(F - lost, 0)) >= MAJORITY)

inline try_to_start_view() {
  choose(answering, may_answer);
  choose(showing_up, may_show_up);
  d_step {
    tally();
    if
    :: is_quorum -> start_view()
    :: else
    fi;
    answering = 0;
    showing_up = 0
  }
}

inline ack() {
  each_replica(r) {
    remove_if(replica[r].verified_ack, V, r == R || me.twin && replica[r].twin);
    remove_if(replica[r].unproven_ack, V, r == R || me.twin && replica[r].twin);
    remove_if(replica[r].lost_ack, V, r == R || me.twin && replica[r].twin)
  }
  if
  :: my_trust == Verified -> add(me.verified_ack, V)
  :: my_trust == Unproven -> add(me.unproven_ack, V)
  :: my_trust == Lost && !is_absent(R) -> add(me.lost_ack, V)
  :: else
  fi;
  count_replicas(has(replica[r].verified_ack, V)); verified = count;
  count_replicas(has(replica[r].unproven_ack, V)); unproven = count;
  count_replicas(has(replica[r].lost_ack, V));     lost = count;
  view[V].upheld = view[V].upheld || verified + unproven - min(unproven, max(F - lost, 0)) >= MAJORITY
}

inline install() {
  printf("%c installs view %d\n", NAME(R), V);
  probe(FailedAdmissionIsForgotten, me.trust == Verified && my_trust == Lost && !replaced(R, V));
  me.trust = (me.last_normal == NONE && replaced(R, V) -> Lost : me.trust);
  me.promised = V;
  me.last_normal = V;
  me.has_write = view[V].has_write;
  ack();
  vote()
}

inline verify() {
  me.trust = Verified;
  me.forgot = false;
  me.listed = 0;
  ack();
  vote()
}

inline admit() {
  printf("%c is admitted\n", NAME(R));
  probe(FormerMachineIsReadmitted, me.generation == 1 && me.trust == Verified);
  probe(FreshDiskIsAdmitted, me.generation == NONE && !me.twin);
  me.generation = me.holder[V];
  me.trust = Verified;
  me.forgot = false;
  me.named = 0;
  vote()
}

/* ---- Faults */

inline restart(new_trust) {
  faults++;
  me.trust = new_trust;
  me.listed = 0;
  me.named = 0
}

inline lose_power() {
  printf("%c loses power\n", NAME(R));
  restart(Unproven)
}

inline empty_disk(disk) {
  disk.promised = 1;
  disk.last_normal = NONE;
  disk.has_write = false;
  disk.generation = NONE
}

inline lose_disk(looks) {
  empty_disk(me);
  me.forgot = OLD_COPIES;
  restart(looks);
  printf("%c gets a new disk (", NAME(R)); printm(me.trust); printf(")\n")
}

/* The oldest copy with the same generation. The rules can take it on to any later state. */
inline roll_back() {
  me.promised = me.generation;
  me.last_normal = me.generation;
  me.has_write = view[me.generation].has_write;
  me.forgot = true;
  restart(Unproven);
  printf("%c is put back to an old copy\n", NAME(R))
}

#define twins_forgot  (replica[MACHINES - 2].forgot || replica[MACHINES - 1].forgot)
#define places_forgot (replica[0].forgot + replica[1].forgot + twins_forgot + \
                       (REPLICAS == 5) * (replica[2].forgot + replica[3].forgot))
#define may_fail      (V == 1 && faults < FAULTS)
#define may_forget    (may_fail && ((me.twin -> twins_forgot : me.forgot) || places_forgot < F))

/* Clears what no rule will read again, so that states which differ only there are one. */
inline tidy() {
  for (v : 1 .. VIEWS) {
    each_replica(r) {
      remove_if(replica[r].listed, v, replica[r].promised > v ||
                                      replica[r].trust != Unproven || replaced(r, v));
      remove_if(replica[r].named, v, replica[r].promised > v);
      remove_if(replica[r].verified_ack, v, view[v].upheld);
      remove_if(replica[r].unproven_ack, v, view[v].upheld);
      remove_if(replica[r].lost_ack, v, view[v].upheld);
      replica[r].voted = replica[r].voted && !saved
    }
  }
}

active [VIEWS * MACHINES] proctype ReplicaInView() provided (begun) {
  do
  :: step(normal && !me.has_write && (written_in == NONE || written_in == V), append())

  :: choice(R == 0 && !started(V),                     try_to_start_view())
  :: step(started(V) && me.promised <= V && !normal,   install())
  :: step(normal && has(me.listed, V) && my_trust == Unproven && view[V].upheld, verify())
  :: step(normal && has(me.named, V) && (view[V].upheld || FLAW == AdmittedBeforeUpheld), admit())

  :: step(may_fail && me.trust == Verified, lose_power())
  :: step(may_forget,                       lose_disk(Lost))
  :: step(may_forget,                       lose_disk(Unproven))
  :: step(may_forget && OLD_COPIES && me.trust == Verified, roll_back())
  od
}

#define old_machine replica[MACHINES - 2]
#define new_machine replica[MACHINES - 1]

init {
  d_step {
    printf("%c is a new machine for the place of %c\n", NAME(MACHINES - 1), NAME(MACHINES - 2));
    old_machine.twin = true;
    new_machine.twin = true;
    if
    :: FLAW == CopyRunsElsewhere -> new_machine.trust = Unproven
    :: else -> new_machine.trust = Lost; new_machine.forgot = OLD_COPIES; empty_disk(new_machine)
    fi;
    view[1].started = true;
    view[1].upheld = true;
    begun = true
  }
}
