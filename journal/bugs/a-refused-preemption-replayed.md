# The retry of a refused preemption said `unknown`

**Found by:** an independent test of the gateway, at 3615f92.

**How it showed.** A keyed `preempt` was refused as `not_executed`. Its retry got `unknown`, and no `Idempotent-Replayed` (G2).

**Cause.** A receipt had only the latest step's result, so a refusal of the first step looked like one of a later step.

**Fix.** At cluster version 3, a preemption that ends at its first step has made no secret, so its receipt has no salt. The gateway reads the outcome from that.

**Rejected.** A new field in `Recorded`, which a gateway of 0.3.0 could not decode. A second kind of `Relay`, which a frontend of 0.3.0 would not pass on.

**Cost.** A logged result changes. Before `upgrade finalize`, the retry still says `unknown`.

**Tests.** `RefusedPreemption` in `retries_test.py`; `Relayed.AReceiptTellsWhether…`.
