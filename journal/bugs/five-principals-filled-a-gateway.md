# Five principals filled a gateway's thread

**Found by:** [the review of the gateway](review-of-the-gateway.md).

**How it showed.** A few principals opened as many watches as they could, and all others got 503 (G9, D52).

**Cause.** Each key could take seven eighths of what was left, down to the last place.

**Fix.** In the last sixteenth of a budget, a key may have only a sixteenth as many places as are free. Filling 4,096 places now takes over 50 keys.

**Cost.** The first greedy key gets as much as before. The second gets a sixteenth of the places, and not a ninth, and the third a quarter of what it got.

**Tests.** `test_eight_principals_that_take_all_they_can…`, `Budgets.FiftyGreedy…`.

**Still open.** More keys still fill it, and fewer fill a small budget (`Budgets.AHundredGreedy…`, expected to fail). A gateway does not know how many principals there are, so only eviction can serve any number.
That was not tried. It would end requests that have been admitted, which no limit does today, and leave their outcome unknown.
