# The length of `make test-all`

**The problem.** The target is 15 minutes on 32 cores. At f1f8f141 a run took 32 minutes with a warm compiler cache, and 36 in a fresh clone.
A test that fails by chance costs more than a long run does, so real servers must keep their share of the CPU and the disk ([why](flaky-tests.md)).

**Where the time went.** The builds took 2:15. The simulators, models, fuzzers and lint then kept all cores busy for 11:30.
The tests with real servers took 18:30, in five suites that ran one after another, with at most nine clusters at once.

| change | why |
|---|---|
| `tests/run-queue` runs the plain, sanitized and thread-sanitized tests of real servers as one queue of 14 clusters. | Their durations add up to 6,800 s. A cluster uses 0.63 cores on average, and 1.7 under ThreadSanitizer. |
| Unit tests that read no clock run with the simulators. | Up to 32 of them used to compete with real servers. |
| The fault scripts and the upgrade trials run side by side, each on its half of the cores. | The trials had only 12 cores anyway, and their disks are in memory. |
| Simulators and lint start as soon as their builds end. | The ends of the builds left most cores idle. |
| `tools/tidy` skips a run of clang-tidy that has passed with the same inputs, and clones share the compiler's cache. | Neither helps a new machine. |

**What we did not do.**

- *Simulators at idle priority beside the real servers.* That would fill the idle cores, but the servers would still share their caches and hardware threads.
- *The static analyzer on the files of a unity build.* In 12 sample files, parsing took 5.5 s of 17, and the analyzer most of the rest. It skips a function that it has
  already followed from a caller, so it would check less. A precompiled header would hide a missing `#include`, which only lint finds.
- *A faster simulator.* Its profile is flat: in the main sweep no function has over 4.1%. Under the sanitizers, `malloc_context_size=0` saved 6% and made reports useless.
- *Huge pages for clang-tidy.* The kernel's time grew by as much as the program's fell.
