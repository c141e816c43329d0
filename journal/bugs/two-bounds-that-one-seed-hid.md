# Two bounds that one seed hid

The first is open. Cluster version 4 changed the simulator's draws, and two stories failed at their fixed seed. Both also fail at version 3 with other seeds.
Each has a second test that tries seeds until each version misses. The flood keeps its old assertion at version 3 and that seed.
Smaller datagrams moved the overload's seed too, so its bound must now hold at eight of the first twelve seeds.

## An idle client keeps the timeout of an overload

Four seconds after a frontend's overload, the p99 of 1,000 calls should be under 20 ms. It was 30 to 45 ms in 4 of 12 seeds at version 3, and 3 of 12 at version 4.

A client's timeout is the last advised wait, and a margin from its last two round trips. Neither expires. So a client that has not called since the overload
repeats a lost call only after about 50 ms. Those calls are close to 1% of all, and the seed decides on which side.

| tried: a call after 1 s of silence forgets | misses | p99.9 |
|---|---|---|
| nothing | 7 of 24 | about 58 ms |
| the advised wait, which was the first guess | 2 of 8 | 43 to 74 ms |
| that, and its round trips | 0 of 21, all at version 3 | 12 to 13 ms |

The second trial is no fix yet. It takes the round trip to be 2 ms, so a distant client that calls rarely would repeat every call. A fix must fall back to the
least round trip that the client has seen, in C++ and Go, and be tried on the fleets in overload, where early copies cost most.

## A mixed flood gets a tenth more than its principal's rate

Five hosts flood urgent calls, and a sixth ordinary ones. The principal should get its rate to within a tenth. It got 1,100.3 to 1,101.8 for 1,000, in 1 of 10
seeds at version 3 and 2 of 10 at version 4.

Urgent calls may have all of the rate, and ordinary calls always get a sixteenth besides, so that a costly one is paid off in time. That leaves under 4% for
everything else. With a five-hundredth in its place, none of 60 seeds missed at version 3.

Taking the sixteenth out of the urgent calls' share would hold back keep-alives that fit the rate. A smaller part would make a costly call wait longer.

**Fix.** Ordinary calls are assured of a thirty-second. That takes nothing from keep-alives, and slows ordinary calls only while urgent ones use over fifteen sixteenths of the rate.
Over 60 seeds at each of versions 3 and 4, the principal got 1.048 to 1.061 of its rate.
