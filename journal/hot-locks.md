# Why a hot lock was slow to change hands

A hand-over is a release, a notice and a confirm: two trips through the log, so about 2 ms. In
`hot-locks.toml` its p99 was 17 ms or more, with no loss at all.

**Wrong guess: lost or late notices.** It was the polls. Ten thousand waiters that each ask every 200 ms
add 50,000 writes a second to the peak, which filled the leader, and every operation was slow. Runs of
3 s on 32 quiet cores:

| waiters poll | hand-over p99 ms | p99 of all operations ms | datagrams an operation |
|---|---|---|---|
| every 200 ms | 45 | 27 | 1.52 |
| every second | 3.4 | 1.8 | 1.08 |
| by their place in line (kept) | 3.4, 3.7 | 1.8, 2.4 | 1.10, 1.12 |

The lease machine also became cheaper before the last line's runs; the first two are of one program.

Polling every second will not do for all. A new sequencer can notify only those that have called on it,
and a turn lasts 500 ms, so whoever is near the front must keep asking. Backing off with the time waited
would fail just the usual case, the one standby in an election. So `Queued` says how many are ahead, and
a waiter allows 2 ms for each. They are counted by walking the line, up to 500, which needs no new state.

With 1% loss (`peak-loss.toml`) the hand-over's p99 was 4.7 to 8.0 ms in eight runs and 17 in one on a
contended host. A lost notice is repeated after 5 ms. Sending the notice before the release is saved
would spare a sync, and is safe, since it is only a hint; it was not needed, and not tried.

**A release costs the same however long the line.** `lease_costs` passes a lock down a whole line, and
checks that each is served in turn. A release and its confirm together, once, on a busy machine:

| waiters | 100 | 1,000 | 10,000 | 30,000 |
|---|---|---|---|---|
| mean, us | 9.8 | 5.8 | 5.6 | 5.9 |
