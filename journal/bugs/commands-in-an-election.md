# `handover` and `failover` failed during an election

**Who found it.** A search for [tests that fail by chance](../flaky-tests.md), and then an independent test of upgrades.

**How it showed.** Just after the leader was restarted, 9 of 12 commands exited 3, though no client's call failed. On busy cores that also failed the trial `rolling_upgrade`.

**Cause.** Each command judged the cluster by one survey. `handover` also repeated an order for the view that it saw first, which a leader ignores once it leads a later view.

**Fix.** `Operator::await_service` surveys until the cluster serves, and for `failover` until it has a standby. `handover` makes each order from the latest survey.

**Cost.** A refusal takes 10 s if some server answers. With no answer, or with one sequencer, it comes as soon as before.

**Test.** `elections_test.py`.
