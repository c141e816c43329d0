# Two of the simulator's checks were stricter than their promises

**Who found them.** Sweeps of seeds. The product is unchanged. Seeds are of 1d11bfde unless another commit is named.

## Answered slots counted as an outage

**How it showed.** "An outage takes at most 100 ms from a lease" (P5d) failed in seeds 1090 and 16310016772408840, in seed 888 of the trial `replacing`, and in seed 467 at 425e2e21, with 100.3 to 132 ms.

**Cause.** In each run a large batch became a no-op, and later slots were saved and answered. The `answered` in the stamps stops short of such a batch, for the failure detector's sake, but [lease time goes on](a-wrong-mtu-stopped-lease-time.md) if a frontend says that it misses only a large call.
The check counted those later slots only once the same large call had been stamped twice. But the call's other losses can be on the way to the sequencer. In seed 467 its second stamp came one slot after the failure.

Seed 1090 shows that the promise held:

| true time | event |
|---|---|
| 2.874 s | Slot 457 is stamped, and then lost. The check counted from here. |
| 2.885 s | Slot 459 is stamped and saved. |
| 2.980 s | The leader has fallen silent, and lease time stops: 95 ms after that save, and 106 ms by the check. |

**Fix.** Later saves also count once the saved log has a no-op in place of a large call that is no renewal. The bound is still 100 ms, and `SteadyLoss` still discounts saves while small batches or a client's renewals keep being lost.

**Test.** Seed 1090, in CI's sweep. A story that lost a large call on both links did not trip the old check, and was not kept.

## A client that adopted its own lease

**How it showed.** Seed 35195236644816552 failed "a holder that has handed its lease off never renews it".

**Cause.** One datagram held a client's keep-alive, hand-off and adoption. A `Forward` has its urgent requests last, so the keep-alive ran after the adoption, and renewed the lease by its old seat.
[The rule](../../docs/internals/keep-alives.md#what-the-service-does) allows that: an adopted lease is renewed for the identity that last showed its new secret. The check asked for that secret in the seat itself, which [has none](../adoption.md#seats).
Nobody but the adopter can renew the lease. The C++ and Go clients end the old belief before they send a hand-off.

**Fix.** For the check, an adoption gives the new secret to the adopter's own seats, and to no others.

**Test.** `KeepAlives.ALateOneRevivesNoValidity…`, which failed under the old check.

## Seeds that were not fixed

- **35195236644815520** sends 1.97 datagrams a call as an outage of 60 s ends. Its frontends were 80% busy, and it passes at 50, 60 and 70%. So it is of [a known kind](failovers-in-overload.md#the-failing-seeds).
- **6644 at 425e2e21** changes the leader though all disks are equally slow (D57). Each disk operation takes 200 ms, and segments have 4 KiB, so a write's time grows with its size. The leader waited 1.27 s for one write of 24 entries, while the followers' smaller writes took 0.4 s, and it resigned.
  A configuration cannot have segments under 64 KiB. The seed passes with those, but that changes the whole run, and so proves little.
- **10448367662399889 at 159b9e2b** fails the check of 100 ms with 113, and passes at 1d11bfde. Slot 45 got empty results during a change of configuration, and lease time stopped 95 ms after slot 46 was answered.
  So P5d seems to have held, but why the clock counted that answer is not known. Counting a configuration's slot as a lost large call did not mend it.
