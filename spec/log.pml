/* A log of up to four entries is a decimal number, with one digit for each entry: 212 is a stamp,
 * a no-op and a stamp. So a log is also its own digest, and one that never collides. */

#define EMPTY          0
#define NOOP           1
#define STAMP(q)       (2 + (q))  /* 2, 3, 4: stamped by sequencer q */
#define OPENING(q)     (6 + (q))  /*    7, 8: opens the next session for standby q */

#define length(log)          (((log) > 0) + ((log) > 9) + ((log) > 99) + ((log) > 999))
#define extended(log, entry) (10 * (log) + (entry))

#define ten_to(n)            ((n) <= 0 -> 1 : ((n) == 1 -> 10 : ((n) == 2 -> 100 : \
                                ((n) == 3 -> 1000 : 10000))))
#define weight(log, slot)    ten_to(length(log) - (slot))

/* These answer for slots from 1 to length(log); `up_to` also for 0 and for later ones. */
#define up_to(log, slot)     ((log) / weight(log, slot))
#define entry(log, slot)     (up_to(log, slot) % 10)
#define with_noop(log, slot) ((log) + (NOOP - entry(log, slot)) * weight(log, slot))
#define starts(log, prefix)  (up_to(log, length(prefix)) == (prefix))

#define is_stamp(entry)      ((entry) >= STAMP(0) && (entry) <= STAMP(2))
#define opens(log)           ((log) % 10 >= OPENING(1))  /* with its last entry */

/* The session in which a log ends, who owns it, and whether standby q has had one. */
#define session(log)   (1 + opens(log) + opens(log / 10) + opens(log / 100) + opens(log / 1000))
#define opener(log, otherwise) (opens(log) -> (log) % 10 - OPENING(0) : otherwise)
#define owner(log)     opener(log, opener(log / 10, opener(log / 100, opener(log / 1000, 0))))
#define names(log, q)  (owner(log) == q || owner(log / 10) == q || owner(log / 100) == q)

hidden short rest;

/* The slot of the last no-op, or 0. */
inline find_last_noop(entries, result) {
  rest = entries;
  do
  :: rest != EMPTY && rest % 10 != NOOP -> rest = rest / 10
  :: else -> break
  od;
  result = length(rest)
}

/* How many entries the two logs have in common before they first differ. */
inline find_agreement(a, b, result) {
  rest = a;
  do
  :: !starts(b, rest) -> rest = rest / 10
  :: else -> break
  od;
  result = length(rest)
}
