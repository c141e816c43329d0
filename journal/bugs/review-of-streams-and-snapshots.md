# An attack on streams, the new retry rules, background snapshots and restarts

The reviewer wrote none of this code, read it, and then tested each suspicion. The review found no wrong answer and no lost data.
It found three ways for a client's own stream to cost it leases or turns.

## Fixed

**A lost keep-alive waited behind the copies of writes (K2).** A connection sent 256 urgent calls again in a period, the oldest first. Once a stream had been made urgent,
and a rate kept refusing its 1,920 writes, a later keep-alive's turn did not come in time. With 2,000 leases of 3 s, a rate that fell to 60, a round trip of 30 ms and 1% loss,
there were 512 changes of standing in 10 s. Each lane now has its own 256 copies, and keep-alives share no lane with writes. `BesideAStream.ALostKeepAlive…`, and a scenario for both clients.

**A plain renewal or a confirmation had no room behind a stream (D19, D55).** The reserve served only a client's oldest 256 writes. If room for results ran out while the window was wide,
a renewal waited until the stream had passed through the reserve. Before streams, a renewal always had room.

| round trip | no stream | behind grants | behind the longest "busy" answers |
|---|---|---|---|
| 1 ms | 1 ms | 17 ms | 1.4 s |
| 10 ms | 13 ms | 173 ms | 9.1 s |
| 30 ms | 30 ms | 510 ms | 27 s |

Such renewals and confirmations now have a second reserve, with longer tags. Keeping them among the ordinary results was the alternative, but one principal could then have filled the cluster's table.
`BesideAStream.ARenewalAndAnOffer…`, `WideWindow.KeepsFarRenewalsApart…`.

**Promotion took the urgent requests' numbers away.** The urgent limits fell back once no ordinary request was out. Making the stream urgent met that condition, with 1,920 writes still out,
so the next renewal waited for all but 256 of them. The limits now stay until those writes can be acknowledged. `BesideAStream.ThatWasMadeUrgent…`, `TestAStreamThatWasMadeUrgent…`.

## What held

- Snapshots of 70,000 leases, on the encoder's thread and beside every kind of operation, at both cluster versions, and after an abandoned one: `Snapshots.OfALargeState…`.
  By reading, no code uses a lease's `active_until`, and 2b3d9dc always saved it as zero too.
- 300 restarts and power cuts that leave saved entries on the disk: `ArchiveAfterARestart.*`.
- Twelve random runs, with 9 million writes beside 2,000 leases of 5 s, mixed 20% loss, late copies, failovers, quotas, rates, dead keys and restored snapshots. The grants that the client saw matched the revision, and no lease was in doubt.
  They took 50 s, so the suite has each fault once: `BesideAStream.LeasesStaySafe…`. Go's stream was tested only against a model of the service.
- The frontend's `AnswerCache`, the connection's alarms, the pool's caches and the eviction of a streaming client were only read.
  So was `HashIndex::find_by_guess`: a removed row is emptied in place, no key changes within a row, and only a retired state frees chunks.

## Still open

- The second reserve holds some 250 results until the stream before them is acknowledged. Later ones wait as before. A client could resolve its refused writes, whose results are then short,
  and send them again under new numbers. `BesideAStream.HundredsOfRenewals…`.
- By reading: a client that goes idle after a stream, and holds no lease, leaves up to 1,920 results unacknowledged until it is evicted. So 260 such clients fill a quota of 500,000, and the principal's other clients fall back to batches.

## The tests that changed

| change | verdict |
|---|---|
| The scenarios of overtaken calls | As strict: they pin the new rule to the microsecond. |
| "when one deferral runs out" cancels two calls that it answered | As strict. Answers would now overtake the deferred calls, which another scenario covers. |
| `Resending.AFrontendThatPauses…` allows 2 copies, where its draft had 1.6 | The bound was raised after a failure, so it is fitted to the result of 1.63. It still refuses the old rules' 2.15, but would miss two thirds of that regression. |
| Go's window and group tests; relays that ignore strangers or pass handshakes; private loopback addresses | As strict. |
| The gateway's renewal asks for 100 s | As strict: the margin is still exact. |
| `Health.FollowersWhoseDisksHang…` and `Attacks` have a `failure_timeout` of 1 s | The same assertions. But an attack that stalls a sequencer for under 1 s can no longer show as a failover. |
| `leader()`, `reports()` and `fail_over()` wait | As strict: they wait only for a test's preconditions. |
| The known issue `AcceptLoss.IsRefusedIfTheReplicasHear…` retries | As strict. It will take a minute once the bug is fixed. |
| The simulator's checker reads `Recovered::archived` (857aac18) | Right. A truncation to the sync point leaves no entry in memory, and `Ledger` needs none. |

## A second review, of the fixes

Another reader went through the fixes here, and those of the clean stops and the reads, and found no wrong answer. Two fixes were too narrow:

- A stream of reads that was made urgent shared the keep-alives' lane, so a lost keep-alive waited behind their refused copies, and leases fell into doubt.
  Urgent keep-alives now have that lane alone. `ALostKeepAliveIsSentAgainAheadOfItsRefusedReads` failed before.
- Python did not see a task that waits for a `transfer` in a `TaskGroup` as a waiter, and cancelled it before it had the ticket.

A spare's file `joined` still has no checksum. A removed spare that hears nobody starts under its old id, which nobody followed further.
