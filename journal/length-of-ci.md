# The length of `make test-all`

**The problem.** The target is 15 minutes on 32 cores. At f1f8f141 a run took 32 minutes with a warm compiler cache, and 36 in a fresh clone.
A test that fails by chance costs more than a long run does, so real servers must keep their share of the CPU and the disk ([why](flaky-tests.md)).

**Where the time went.** The builds took 2:15. The simulators, models, fuzzers and lint then kept all cores busy for 11:30.
The tests with real servers took 18:30, in five suites that ran one after another, with at most nine clusters at once.

| change | why |
|---|---|
| `tests/run-queue` runs the plain, sanitized and thread-sanitized tests of real servers as one queue. | Their durations add up to 6,800 s. A cluster uses 0.63 cores on average, and 1.7 under ThreadSanitizer. |
| Unit tests that read no clock run with the simulators. | Up to 32 of them used to compete with real servers. |
| The fault scripts and the upgrade trials run side by side, each on its half of the cores. | The trials had only 12 cores anyway, and their disks are in memory. |
| Simulators and lint start as soon as their builds end. | The ends of the builds left most cores idle. |
| `tools/tidy` skips a run of clang-tidy that has passed with the same inputs, and clones share the compiler's cache. | Neither helps a new machine. |

**The result: a miss.** One whole run at f94e35aa passed in 24:46, with warm caches and 14 clusters at once. We did not time the changes one by one.

| stage | before | at f94e35aa |
|---|---|---|
| builds, simulators, models, fuzzers and lint | 13:44 | 13:18, of which one test ran alone for 7 minutes |
| real servers, clients and audit | 15:15 | 8:51, and 0:48 for the tests that run alone |
| faults and upgrade | 3:11 | 1:49 |

That one test had grown to 60 seeds, and took 678 s under the sanitizers. It is now 20 tests of three seeds.

With 14 clusters, 20 cores were busy on average and 25 in the busiest 5 s. A probe's longest `fdatasync` took 362 ms. One run cannot show that this is safe,
and it misses the target anyway, so the bound is now 11. We estimate 21 minutes with warm caches and 30 on a new machine, but have timed neither.

**The roofline.** From the stages' lengths, a new machine needs about 11,000 CPU seconds for the builds, 20,000 for the simulators, models and lint, and 11,000 for real servers.
That is 22 minutes on 32 full cores. So no schedule reaches 15 minutes there: the checks themselves must get cheaper, above all the sanitized ones and the static analyzer.

**What we did not do.**

- *Simulators at idle priority beside the real servers.* That would fill the idle cores, but the servers would still share their caches and hardware threads.
- *The static analyzer on the files of a unity build.* In 12 sample files, parsing took 5.5 s of 17, and the analyzer most of the rest. It skips a function that it has
  already followed from a caller, so it would check less. A precompiled header would hide a missing `#include`, which only lint finds.
- *A faster simulator.* Its profile is flat: in the main sweep no function has over 4.1%. Under the sanitizers, `malloc_context_size=0` saved 6% and made reports useless.
- *Huge pages for clang-tidy.* The kernel's time grew by as much as the program's fell.

## Sweeps leave CI

A run had grown to 39 minutes with warm caches, and 43 on a new machine. The long sweeps and the sanitized stories now belong to `make test-long`.
CI keeps every story, the sanitized unit tests, ThreadSanitizer, the upgrades and the old disks. At 009aba50 its tests without a clock took 2:40, beside lint and another cluster.

**This is a weaker gate.** The main sweep had 8,000 fixed seeds, and it checked that every probe fires. Run `make test-long` after a change to the protocol.

| CI's seeds | verdict |
|---|---|
| 500 random ones | [About one seed in 6,000 fails](a-last-sweep.md), so 8% of runs would fail, and then pass on the next try. |
| the same ones for ever | They find nothing new. |
| 200 that the hash of `src/` draws | Chosen. Each change to the source meets new seeds, and a commit's verdict repeats. About 3% of such changes will meet a known issue. |

**The target of 20 minutes is still missed on a new machine.** With cold caches and that other cluster, the builds ended after 10 minutes and lint after 20. The real servers come after both.
