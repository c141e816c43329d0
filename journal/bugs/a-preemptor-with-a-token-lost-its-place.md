# A preemptor that named a token could not join again

**Found by:** an independent test of the clients.

**How it showed.** Two preemptors named one victim, and the first was granted. When the second's place ended, its call ended as `unknown` (N31).

**Cause.** It named the victim again, and the service refuses a preemptor whose victim has been replaced.

**Fix.** After that refusal, a preemptor that has had a place asks with no new victim. C++, Go, the gateway and the service's receipts all do so. It still names its victim first, so that in a semaphore it waits for that holder. The gateway now also takes another place for a preemption with no idempotency key whose line was cleared.

**Tests.** `Successors.APreemptorJoinsTheQueueAgainThough…`, its Go twin, `Relayed.APreemptorJoinsAgainThough…`, `test_a_preemptor_whose_victim_was_replaced…`. `Relayed.AReceiptTellsWhether…` relied on the refusal, and now fails its preemption with a condition.

**Cost.** One more write on that path. The receipts' rule is behind cluster version 3.
