# A long `min_retry` stopped the service at 1% loss

**Found by:** an independent test of 9f0c80d8 (core-4).

**How it showed.** With `min_retry = "1s"`, which is in range, and 1% loss, views kept changing and two followers fell far behind. After the leader died, four verified replicas answered nothing for the test's 20 s, in 3 of 3 runs (N74). With the default, the longest gap was 45 ms.

**Cause,** from reading the code. `Asks` waits for `min_retry` before it asks again, while the timeouts for a stall and an election stay at 150 and 100 ms.

## Still open

A retry interval that does not fit several times into those timeouts should be refused. No fix has been tried. No test shows it yet. Two simulated stories with small writes, at 200 and 2,000 a second, both served within 10 s. The real run also wrote records of 65 KB.
