# In doubt, a writer behind many dead readers was late

**Found by:** an independent test of 9f0c80d8 (machine-3 and record-7).

**How it showed.** Forty readers of 200 shared names died with two of three proxies, and one client waited for all 200, exclusively. It got 168 of them over 5.5 s after the deadline, and the last after 22 s (P8a). With 16 waits or 16 readers, the grants took 2 s.
A caller that tried one name once a second was granted after 28 s behind 400 dead readers. At five tries a second, it was 25 s late behind 900 (X24, X25).

**Cause,** from reading the code. A rival's work stops after `kStepsAtOnce` steps, and nothing resumes it. `Keeper::hear_from` has 32 steps for all places of a keep-alive. Beyond those, `WaitQueues::hear_rival` credits only seven holders of a name, and each seven need their own 4 s.
For a caller that tries, `WaitQueues::obstacle` removes 8 to 32 holders that have yielded, and sets no alarm for the rest.

## Still open

A shared name should keep its rivals' credit once, so that a call costs the same for any number of holders. Work that runs out of steps should leave an alarm. No fix has been tried. `Overdue.HundredsOfSharers…` and `Overdue.SharersYieldTogether…` are expected to fail: they are 29 and 23 s late.
