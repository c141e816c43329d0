# A short turn shortened a waiter's 30 s

**Found by:** an independent tester of the core.

**How it showed.** With `confirm_within = "10ms"`, a waiter whose requests were lost for 30 s, from just before its turn, lost its place (P8c).

**Cause.** A place lasted 30 s from when the line skipped it. A missed turn skips it after `confirm_within`, so only that was left for the client's next try, which can be 200 ms away.

**Fix.** A skipped place lasts 31 s: the promised 30, and the second within which a waiter polls.

**Test.** `WaiterWithAShortOffer.*`. The model in `Model.*` has the new length too.

**Cost.** A dead waiter counts against `--max-waiters` for a second longer.
