# One write could stall the leader

**Found by:** a review of the fix for [a crowd of ended gangs](a-crowd-of-ended-gangs.md).

**How it showed.** `worst_cases 3 dead_gangs` times an acquire just after many gangs that await its name have expired. The failure timeout is 50 ms.

| request | before | after |
|---|---|---|
| an acquire behind 20,000 dead gangs | 15 ms | 1.4 ms |
| an acquire behind 200,000 | 383 ms | 2.7 ms |
| a `Confirm` of the largest gang behind a dead one | 1.1 ms | 1.1 ms |

**Cause.** So as never to call a free name busy, a write dropped every ended gang's place ahead of it. And each `Confirm` in a slot had its own 1,024 steps.

**Fix.** A slot's requests share 1,024 such steps. After those, each has only its usual few dozen. If ended gangs then still hide whether anybody waits, the service does not say `busy`:
an acquire that may not wait fails as `full`, a gang that may not wait lapses and begins again, and a waiter joins the line.

**Test.** `EndedGangs.AreClearedOverManySlots…`.

**Cost.** That refusal, until the line's alarm has cleared the rest, at 3.2 µs of lease time for each place.
