# A burst of Python calls expires its own leases (open)

**Found by:** an independent tester of the clients.

**How it showed.** Three `asyncio.gather`s of 30,000 reads each expired all ten of that client's leases of 3 s, in three runs of four on a busy machine (D55, P7a). With 20,000 they held, and so they did with 50,000 tasks that only sleep.

**Cause,** by reading. All the tasks take their first step in one turn of the loop, and each does the library's whole set-up, even if it is then refused. No renewal can leave until that turn ends.

**Untried.** Refuse a call beyond the queue's limit before any set-up, or let a call send the renewals that are due.

**Test.** `test_a_lease_outlasts_a_gather_of_very_many_reads` is expected to fail.
