# Open bugs with no test, and tests that were never seen to fail

The runs are of 4ef3729d, unless another commit is named.

## Open bugs

Each of these tests is expected to fail.

| bug | test | what the runs showed |
|---|---|---|
| [limits that are not divided](../shared-limits.md) | `NewKeys.*`, `Hellos.WithAWrongKey…`, `Access.ABusyPrincipalLeaves…` | `NewKeys.*` try the gateway's rate by itself, with no HTTP. |
| clients that ignore appointments | `Hellos.AnAppointmentIsHonoured…` | A client that has been welcomed before takes the turn that a newcomer was given. |
| [a busy frontend whose twin is cut off](../simulated-fleet.md#a-busy-frontend-has-two-states) | `Overload.ABusyProxy…` | All 14 fleets of 1,000 to 4,000 runners were normal only after 1.05 to 2.5 s. No belief lapsed, and the least margin was 0.83 s, so the test shows only the delay. |
| [a sequencer that needs a very slow disk](three-slow-seeds.md) | `Standstill.ASequencerWhoseOnlyMajority…` | Calls take 24 s. |
| [stalls beside dead proxies](the-wait-for-proxies.md#still-open-both-sequencers-forget) | `DeadProxies.AreNotAwaitedAgainAfterBoth…` | The simulator found a cause. The real run left no record to compare it with. |

## A leader that changes with no fault

This bug still has no test. With every machine's network 80% busy, 30 drawn fleets ran six times their load for 2 s, and 30 ran three times for 6 s. In 20 more, a site without the leader was down for 15 s and returned.
None began a view. These fleets have 200 to 400 runners and a small state, and their processes never wait for a core. The real runs had a million calls a second, and were not repeated.

## A story whose donor died too soon

After b76ff551, seed 3 of `NeededDisk.ADeadDonorsSnapshotThatIsOnlyJustWritten…` took 12.3 s. That commit only moved the seeds: without it, 5 of 630 were late too.
The story kills the donor 1.5 s after the laggard wakes, and assumes that the fetch is under way. In seed 3 the laggard was still publishing a snapshot of its own, so it took no offer for 3 s, and then fetched all from a live donor.
The whole snapshot takes over 10 s on that disk. So the delay is real (P5b), and is the known one of a needed disk that must first write a snapshot. A publication cannot be given up, and no fix was tried.

The story is now two. The first keeps its seeds, its bound and its timing, but if no fetch has begun by then, the donor dies a second after one does. All 123 seeds that were tried end within 9.5 s, among them the four that were late.
In `NeededDisk.ASnapshotThatIsBegunOnly…` the donor dies before the fetch. Ten of twelve seeds are late, and it is expected to fail. It also runs the old story as it was.
A first attempt waited until 16% was fetched, and 4 of 63 seeds were still late. In the two that were looked at, the laggard began again with another donor.

## Fixes that were undone

The product's part of 17f43611, fbc7e07e, b3145787, 7b4a8e50, b0098639, e8d91ed9 and f22b5871 was reverted in a copy, and the tests that those commits added were run. All failed, in every language, but for these five.

| test | why it passed | now |
|---|---|---|
| `AcceptLoss.IsRefusedIfTheReplicasHearASequencer…` | The window is too short. | [A second test](an-offer-before-the-refusal.md) holds it open, and fails without the fix. |
| `Examples.TheSchedulerGetsAMachine…` | The example did not hang for good. Its watch ended after a minute. | It must finish within 30 s, and fails without the fix. |
| `ZoneDown.ALeaderWithASlowDisk…` | The old code had 4 s for that. The test guards the shorter deadline. | It also passed if a needed leader handed over again. It now reads the log for a new view, and then fails. |
| `Successors.AWaitIsDeniedIf…` | The old code had no patience to limit. | It fails if the patience never ends. |
| `SpentHandles.ARetryGetsTheLeaseThatTheLastPollWon` | The old code sent no last poll. | It fails if that poll's grant is dropped. |
