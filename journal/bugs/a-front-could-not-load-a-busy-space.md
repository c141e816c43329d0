# A front could not load a busy space

**Found by:** an independent test of the etcd front (etcd-3, etcd-4).

**How it showed.** Beside 3,000 writes a second to a full space of 4 KiB values, a front that started or had been paused answered nothing until the writers stopped. At 300 a second it came up, and called the older half of the history compacted.

**Cause.** It listed the whole space at one revision, one page after another. In a full space each write moves the floor, which overtook the list. Each try then gave up half of the history.

**Fix.** The mirror follows the changes from just above the floor. Meanwhile `Loader` lists each page just above the floor of its moment, and adds only the records that are older than those changes. The mirror is whole once the floor has passed every page.
If the floor comes to rest first, the last pages are listed again. While it loads, a front [says so](a-front-forgot-that-it-was-cut-off.md). One that has just started accepts no connection for up to `--timeout`, so that a rolling restart fails no call.

**Wrong guesses,** measured in that case, on 32 cores with a load average of 40 to 130:

| try | the load took |
|---|---|
| One page at a time is fast enough. | over 15 s: 40 ms a page, behind the fetches in one client's batches |
| Sixteen at a time, split at keys that the changes have shown; a page above the floor is listed again at once. | 4 s, or over 15 s. The new page was above the floor too, and the lists starved the fetches until the floor overtook them. |
| **The changes come first, and the loader waits 250 ms for the floor.** | 1 to 4 s in six runs at a load average near 50, and 15 s in one. Near 100, four runs had not finished after 15 s; we did not trace those, and suppose that the fetches could not outrun the writers. |

**Test.** `TestAFrontThatLoadsABusySpaceHasAllItsHistory`.

**Cost.** A front that loads again has no old copy meanwhile. It served nothing from that before either. A front that cannot fetch as fast as the others write never becomes current.
