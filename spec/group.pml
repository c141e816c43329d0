/* What the models share. Include it after defining the type Replica.
 *
 * A model is a set of rules, `step(guard, action)`, and Spin tries them in every order. There are
 * no channels: what was once sent stays in the state, and a rule may act on it at any later time,
 * many times or never. That is a network that loses, repeats and delays without limit. */

#define F        (REPLICAS / 2)
#define MAJORITY (F + 1)

#ifndef MACHINES
#define MACHINES REPLICAS
#endif

Replica replica[MACHINES];

/* A model starts with one process for each machine in each view, from view 1. */
#define V     (_pid / MACHINES + 1)
#define R     (_pid % MACHINES)
#define me    replica[R]

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define each_replica(r) for (r : 0 .. MACHINES - 1)
#define count_replicas(condition) count = 0; each_replica(r) { count = count + (condition) }

/* The same for guards, which cannot loop. There are three replicas or five. */
#define how_many(field) (replica[0].field + replica[1].field + replica[2].field + \
  (REPLICAS == 5) * (replica[REPLICAS - 2].field + replica[REPLICAS - 1].field))

/* Sets of views. */
#define has(views, v)                  ((views) >> (v) & 1)
#define add(views, v)                  views = views | 1 << (v)
#define remove_if(views, v, condition) views = views & ~((condition) << (v))

/* -DFLAW=Name takes one safeguard away, and -DGOAL=Name asks for a run that reaches a probe. */
mtype = { None };
#ifndef FLAW
#define FLAW None
#endif
#ifndef GOAL
#define GOAL None
#endif

hidden byte goal_reached;

inline probe(goal, condition) {
  goal_reached = GOAL == goal && (condition);
  assert(!goal_reached)
}

/* Replicas are interchangeable, so sorting them after each step makes up to REPLICAS! states one.
 * Their names move with them, outside the state, for the sake of the stories. */
hidden byte renamed[MACHINES];
#define NAME(r) ('A' + ((r) ^ renamed[r]))

inline sort_replicas() {
  c_code {
    for (int end = 1; end < sizeof now.replica / sizeof *now.replica; end++) {
      for (int a = end - 1, b = end; b > 0; a--, b--) {
        struct Replica first = now.replica[a];
        int first_name = a ^ renamed[a];
        if (memcmp(&first, &now.replica[b], sizeof first) <= 0) break;
        now.replica[a] = now.replica[b];
        now.replica[b] = first;
        renamed[a] = a ^ b ^ renamed[b];
        renamed[b] = b ^ first_name;
      }
    }
  }
}

/* A step has one outcome, and a choice has several. Each model says how to tidy. */
#define step(guard, action)   d_step { (guard) -> action; tidy(); sort_replicas() }
#define choice(guard, action) atomic { (guard) -> action; d_step { tidy(); sort_replicas() } }
