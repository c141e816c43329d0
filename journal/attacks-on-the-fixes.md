# Independent tests of the fixes after 0.5.0

Three independent tests took 8d938d14 as a whole. Ten more each read a group of fixes, and tried to break it on real processes. Each find has its id in a [bug record](bugs/README.md).

| test | finds | lost data | two holders | still open |
|---|---|---|---|---|
| the core (core-t) | 5 | | | |
| clients and connectors (edge-t) | 6 | | | t4, half of t5 |
| the operator's tools (tools-t) | 4 | | | |
| the fixes of disks, parking and diagnoses (review-a) | 2 | a1 | | |
| the fixes of recovery and the lease machine (review-b) | 5 | b1, b4 | b1, b2, b5 | b3 |
| the fixes of clients, the etcd front and members (review-c) | 5 | | c1, c2 | |
| the fixes of those finds (review-d) | 6 | d6 | d4, d5 | part of d2 |
| the fixes of review-d (review-e) | 4 | e3 | e1, e2 | a rare relative of e4 |
| the fixes of review-e (review-f) | 4 | f4 | f2 | f3, part of f1 |
| the fixes of review-f, relayed stamps and the new index (review-h) | 2 | | | h2 |
| the fetcher, and [a slow follower that skips its backlog](slow-followers.md) (review-g) | 3 | g2, g3 | g2 | none: skipping was taken out |
| the clients' credit (review-i) | 1 | | | |
| the fix of that, and the bounded backlog (review-j) | 1 | | | |

review-c4 was a false sentence in the manual: etcd ends such a watch too.

**The fixes were the riskiest code.** The tests of the whole found no loss and no second holder in 15 finds. The tests of the fixes found 17 in 33, though the fixes had tests of their own. Three mistakes recurred.

- **The fix guarded the path of the report, and not the place of the harm.** a1 and d6 are one bug, by two callers. It ended when the rule moved to the line that drops a segment.
- **The fix lived in one program of two.** A new command beside an old replica, or the reverse, brought the bug back (b1, b2, d5).
- **Each exemption became a hole.** Python's cancellation spares a thread that is taking a lock. Sparing too much gave c1, d4 and e2, and too little d3 and e4. It ended when the exception was delivered after the lock, and no longer tried again later. `accept-loss` spared an old replica that seemed empty (d5, e1), until it spared none.

e3 came from a cost that we had written down and accepted. It weakened a promise, so it was a bug. f1 was the same cost in a narrower window. Both chased a regression that was none: d2's script stopped before 0.5.0 showed the same failure.

**Not attacked:** the fixes of review-h1 and j1, and the last change to the guard of Python's worker processes. The Go, Java and Kubernetes fixes were only read.
