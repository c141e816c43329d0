# A backup that began during a view change

**Found by:** an independent tester of the operator's tools, by reading.

**How it showed.** Only in a unit test. A backup covers the slot that the sequencer reports as saved, and that number could fall below an acknowledged write (D35).

**Cause.** Results can be delivered out of order. At a view change the relay counts again from the last slot up to which *all* are answered, and it reported that count.

**Fix.** The report has the highest slot that was saved in any view. It costs nothing.

**Test.** `Sequencer.ReportsEveryAcknowledgedSlotAsCommitted…`.
