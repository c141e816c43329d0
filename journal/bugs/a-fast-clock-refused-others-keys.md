# One fast clock had other callers' idempotency keys refused

**Found by:** a review of the gateway. An independent test of 3615f92 showed how long it lasted.

**How it showed.** A machine with a caller and a gateway was 320 s ahead for 40 s. Five minutes later, that principal's fresh keys from right clocks were refused as too old for 40 s (G2).

**Cause.** Dropping a receipt bars its key's date, and that date had yet to come.

**Fix.** At cluster version 3 a receipt stays until its key is 4.5 minutes old by the log's date.

**Rejected.** To refuse a key that is ahead of the log's date: one sequencer with a slow clock would then refuse everybody's.

**Cost.** A slow sequencer's clock would likewise fill the table. The machine cannot tell which of two clocks is wrong, so it keeps such receipts only within half of the principal's `--max-results` and of `max_results`. Beyond that, by default 250,000 keys on record, the old rule applies, and `Relayed.KeysFromAFastClockBlockNoOthersThough…` is expected to fail.

**Tests.** `Relayed.AKeyFromAClockThatIsMinutesAhead…`, which now gives the log a date, and `Relayed.ALogWhoseDateIsBehind…`.
