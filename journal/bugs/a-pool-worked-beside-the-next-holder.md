# A pool of processes began jobs beside the next holder

**How it showed.** A lease was revoked while its event loop was stalled. A `ProcessPoolExecutor` went on beginning the block's queued jobs after a rival had the name (D15).

**Cause.** A worker began a job unless it found [a mark](a-process-pool-fetched-ahead.md), and only the loop made marks. Silence meant yes.

**Fix.** Silence means no. The library's thread keeps `safe_until` in shared memory (`tidelock_lease_publish`), and a worker begins a job only before the doubt that this time implies.
A job that was submitted in doubt has until `safe_until`, as in a pool of threads. A block that ends in peace sets the time to infinity.

A worker cannot see a `shield` that a stalled loop has yet to note, or a renewal that is just arriving. So it only declines, and the loop then cancels the job or submits it again.
Any other kind of executor may run on another machine, with another clock. It is refused unless each lease has a fence, or the job is under `outside()`. A subclass of either standard pool is treated as a pool of processes.

These were weighed, and only the last was built:

| option | fails when |
|---|---|
| Another Python thread makes the mark. | A C call holds the interpreter's lock, or the process is paused or killed. |
| A deadline that is fixed at submission. | The queue is longer than a TTL. |
| A file in `/dev/shm`. | A kill leaks it. |
| A memfd, opened through `/proc`. | The program has dropped its privileges, which hides its descriptors. |
| A System V segment, marked for removal at once. | The worker is in another IPC namespace, or a filter forbids the calls. The job then fails with an error, and does not begin. |

A segment has 32,768 slots and lasts as long as its process. A slot carries a serial number, so a worker never mistakes a slot or a segment that has been reused.

**Cost.** A worker attaches the segment once for the job and once for each block. A job that is submitted again loses its place in the queue, and fails if the pool has been shut down.
A job that has begun is still not stopped. While the loop is stalled, a revocation stops new jobs a quarter of the TTL before `safe_until`, and not at once. A fence kills only the program, and not what a remote executor has accepted.

**Tests.** `test_pools.py`.
