# The last attack on 0.5.0

By a tester who wrote none of the code, with throwaway scripts on real processes. The machine's load was 45 to 200 on 32 cores, so these runs judge answers and CPU time, and no latency.
[Earlier testers](promise-check.md) had run long random plans and found little, so most of the effort went into reading, and into short trials of what the reading suggested.

## What was wrong

None lost data, or gave a lease two holders. The first four have a test that fails without the fix.

| what a user saw | the missing rule | fixed in |
|---|---|---|
| `why` showed 1 of a semaphore's 40 holders, and said that the cluster remembered no holder of a current token. That happened once their grants had left the history. | One `get` is only a page. | fa65edfa |
| `why` and `audit` showed a revoked holder as unrevoked, if the revocation was older than their history. | What a listing says of a holder counts too. | fa65edfa |
| An etcd front that was behind refused a transaction as too large, because of keys whose deletion had been confirmed. | Limits are checked before a commit's guards, so that refusal needs a fresh mirror too. | 4cd69486 |
| A `Proclaim` that named no lease made the leader's key permanent, so a dead leader led for ever. etcd gives that key a new lease of 60 s. | A contender's key always has a lease. | 4cd69486 |
| While 1,000 candidates that also observe joined an election, their front's one core thread worked for 13 s. | A leader leads while its key lasts, so an observer need not search at each change. It now takes 0.17 s. | 63b5ea07 |

## Seen, and left

- **After a loss, a space's revision is its floor.** So until its first write, an etcd watch from a read's own revision ends as compacted, with a compaction revision that is in the future. A new space draws two tokens for this reason.
  The manual allows a compacted watch there, and no lease is granted at first. A fix would change what a successor's snapshot counts from, which was too much for the last day.
- **After `finalize`, a frontend of 0.4.0 refuses records and counts,** and says to finalize. A client that can reach both kinds is refused only at times. The manual now says so.
- **A running front's first write after an accepted loss timed out,** probably because the cluster had forgotten its client. That was not traced.
- **The front's JSON differs from etcd's only at the edges.** It takes `"true"` for a boolean and skips a null in a list, which etcd refuses. It reads an enum that is a quoted number, which etcd ignores. Some errors of the Lock and Election services have another HTTP status.
- A change costs a front time for each watch whose range has no common prefix: 3.6 ms beside 30,000 of them. Watches of keys and prefixes cost nothing.
- Each observer still searches all the contenders when the leader goes.

## What held

| trial | what was checked |
|---|---|
| A roll from 0.4.0 with 68,800 leases, in which each restart drew its release. Then `finalize` beside a crash of the leader or the sequencer, which also begins the lanes, and 90 s of faults. | See below. |
| 300 calls for k of a pool, from Python, the command and HTTP, before and after the lanes begin, among held, shared and cordoned names and gangs' members | Each took exactly the first k free names, or was busy. A repeat with the same idempotency key gave the same leases. |
| 16 odd pools and counts, in the same three ways | Each bad one was refused. 64 names of 255 bytes pass the gateway's 16 KiB, and work elsewhere. |
| `accept-loss` from one disk, a restart, and `restore`, with 100,500 records of 38 MiB in 23 spaces | Every key and value came back. A removed space stayed removed, one that was made again had only its new record, and exactly the anchored records went. |
| 111 odd JSON requests to a front and to etcd 3.7 | The answers and the keys afterwards. This found the `Proclaim`. |
| An etcd lease of 5 s beside four floods of its front: 1,500 callers with values of 64 KB at two rates, 5,000 with small ones over a rate, and 1,000 swaps of one key | It was kept, and no two keep-alives were over 2.1 s apart. |

In the roll, Python clients of 0.3.0, 0.4.0 and this release contended for 42 names with HTTP callers of old and new gateways. They used waits, gangs, counts, semaphores, preemption, transfers and both kinds of adoption, and abandoned some leases.
After the finalize, records and etcd's JSON joined in. The faults were crashes, pauses, empty disks, a paused majority, power cuts, paused clients and 25% loss, above a steady 1%. In odd seeds a restarted frontend could go back to 0.4.0.

The checks were that no more clients believed than a name admits, that tokens rose over all names, and that the watchers of all three releases agreed. Each synced mirror had to equal the watchers' replay at its revision.
`validate` had to accept a safe holder, and no gateway could keep a spent handle or grant a cancelled request. Writes under `if_held` had to come in the order of their tokens, a sum over eight records had to stay, and so had the 68,800 leases.

| seed | code | grants | result |
|---|---|---|---|
| 1 | 2b7324e1 | 2,003 | Not judged: the script used two names that the clients lack. It showed the old frontends' refusals. |
| 2, 3 | 2b7324e1 | 6,147 | Only the last 4 and 7 grants were missing from the watchers, since the script read one page at the end. All else held. |
| 5 | 2b7324e1 | 3,446 | held, with that mended |
| 6, with slow disks and floods | 2b7324e1 | 2,867 | held |
| 8, also with two losses | 2b7324e1 | 3,862 | held |
| 11, with slow disks and floods | a merge of e6cc31da, e8f7331b and e5b68d47 | 3,531 | Held. One flood's records could not be listed afterwards, probably through an old frontend. |
| 12, also with two losses | that merge | 3,901 | held |

In a flood, 3,000 callers took short leases and put values of up to 20 KB, while three or five disks took 30 or 200 ms for each sync. Every confirmed put was there afterwards, and no refused one.
A loss emptied three disks under load, once before `finalize` and once at the end. In seed 8 the roll was half done then. Those two runs did not judge the watchers, the mirrors, `validate` or the 68,800 leases.

On that merge, seven commands of operators were as quick as before beside servers of 0.4.0.

## Costs by size

CPU time in ms, one run each. Nothing here grows faster than its job, but for the election above.

| list of records | 2,000 | 20,000 | 200,000 | 100 of 60 KB | 1,000 of 60 KB |
|---|---|---|---|---|---|
| the command | 24 | 136 | 1,816 | 124 | 1,310 |
| Python | 8 | 77 | 1,203 | 33 | 444 |
| Go | 23 | 245 | 1,206 | 350 | 2,632 |
| Java, with about 1,500 for its start | 1,524 | 2,014 | 3,814 | 1,548 | 3,805 |
| the gateway, for HTTP | 17 | 115 | 1,075 | 171 | 1,627 |
| the etcd front, for gRPC | 4 | 25 | 352 | 25 | 264 |
| the leader, for Python | 2 | 18 | 228 | 23 | 277 |

A watch of as many changes cost about the same. Go takes 6 to 10 times Python's CPU for large values, which was not profiled. C++ was timed only as the command, and inside Python.

| | sizes | CPU |
|---|---|---|
| 100 puts, in Python and in Go | 100, 6,500 and 65,000 bytes | 27, 44, 149; and 43, 125, 586 |
| 200 calls for a quarter of a pool, in Python and in Go | 6 and 64 names | 52, 99; and 103, 179 |
| `why` of a quiet name, and of a prefix of every changed name | 10,000, 100,000 and a million changes | 10, 10, 20; and 20, 70, 430 |
| a front: grants; a keep-alive for each; their list | 300, 3,000 and 30,000 leases | 14, 97, 952; 2, 8, 64; 1, 5, 54 |
| a front: one lock's handover through its whole line | 300 and 3,000 waiters | 118, 1,540 |
| a front: 100 ranges with a limit of 1, which count all keys as etcd's do | 2,000, 20,000 and 200,000 keys | 43, 148, 782 |

## The reviews' reproductions

They ran at 2b7324e1, six at a time on eight cores that others used too. **None shows a regression.** Where a set-up was mended, that was done in a copy, and no verdict was touched.

| review of | hold | broken | not judged |
|---|---|---|---|
| 8d013286 | 23 | 2 | 0 |
| 3615f92 | 110 | 6 | 9 |
| deb9149 | 81 | 5 | 27 |

| why a case did not hold | cases | then |
|---|---|---|
| support ended: it rolls from 0.2.0 | 3615f92's leads-7 and upgrades-1, 2, 3 and 11 | From 0.4.0, four hold. In upgrades-11 the key stays suspended, where the script expects 0.2.0 to forget that. |
| support ended: it speaks 0.2.0's protocol by hand | 16 of deb9149's | With the mark and the messages of a later client, 15 hold. `same-address` is a known issue, and is broken at 8d013286 too. |
| allowed change: a recovery writes no client key, and waits for the operator | leads-13, 16 and both of 18; deb9149's histories-4, 8, two of 3, and security-5 | With those two commands, all hold. 3615f92's operators-1 is granted nothing without them, and its subject is gone. |
| allowed change: P5d and P8a | `long-proxy-outage`; `slow-for-ever` with failovers, and with a crash loop | All three held at 8d013286. Now the outage takes 1.1 s from a lease, and expires none. The handovers are 2.2 s late, where they were 0.02 s. |
| allowed change: `accept-loss` holds what its tail touches | 8d013286's wrong-5 with a cordon | A cordon that was reported as not executed is in force. [No rule avoids that](bugs/a-cordon-beyond-the-sync-point.md#an-independent-readers-attempt-to-refute-that). |
| a busy machine | 8d013286's public-2; 3615f92's record-one | At a load of over 100, 30% of public-2's calls were left undone, and record-one noted 27 lapses. Alone on eight cores at a load of about 70, none were, though public-2's p99 was 938 of its 1,000 ms. record-one held with a new seed, and with the same. |
| a missing Go module | believers-7 | It holds. |
| as at 8d013286 | leads-5, record-4, upgrades-5 and 9; `slow-disks`, and `slow-for-ever` with drained proxies | Still broken. The last is now 2.2 s late, where it was 24 s. `slow-disks` is 5.0 s late, where it was 4.1. |
| not judged at 8d013286 either | four of histories-1, and histories-7 | With their set-up mended, the four hold. histories-7 was left. |

The 51 cases about holders ran again on that merge, with the mended set-ups. All held, but for upgrades-1 from 0.2.0 and the same three of P5d and P8a.

## Not covered

- The rolls made a few hundred calls a second, so the lanes ran on one thread. They had no Go or Java client, and a power cut lost no unsynced write.
- None ran `restore` under load, or during an upgrade. No run judged whether a holder stayed safe, or a handover was in time.
- The front's HTTP/2 framing was only read, and its TLS not at all. Anchors were timed only through the front, their only interface, and k of a pool not through the command or HTTP.
- The replication core, the storage and the frontends were not read, but for the last changes to them. The final commit was not run.
