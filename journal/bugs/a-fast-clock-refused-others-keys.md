# One fast clock had other callers' idempotency keys refused

**Found by:** a review of the gateway. An independent test of 3615f92 showed how long it lasted.

**How it showed.** A machine with a caller and a gateway was 320 s ahead for 40 s. Five minutes later, that principal's fresh keys from right clocks were refused as too old for 40 s (G2).

**Cause.** Dropping a receipt bars its key's date, and that date had yet to come.

**Fix.** At cluster version 3 a receipt stays until its key is 4.5 minutes old by the log's date.

**Rejected.** To refuse a key that is ahead of the log's date: one sequencer with a slow clock would then refuse everybody's.

**Cost.** A slow sequencer's clock would likewise fill the table. The machine cannot tell which of two clocks is wrong, so it keeps such receipts only within half of the principal's `--max-results` and of `max_results`. Beyond that, by default 250,000 keys on record, the old rule applies, and `Relayed.KeysFromAFastClockBlockNoOthersThough…` is expected to fail.

**Tests.** `Relayed.AKeyFromAClockThatIsMinutesAhead…`, which now gives the log a date, and `Relayed.ALogWhoseDateIsBehind…`.

**Why some such limit must stay.** Take a table that is full of expired receipts whose keys are ahead of the log's date, and a new key like them. If the sequencer's clock is slow, that key is right and must run, so a receipt must go and its date be barred.
If the callers' clocks are fast, right clocks will reach that date, so no receipt may go. The log is the same in both cases. Dropping receipts only on demand would move the limit from half of the room to all of it. We have not built that.
