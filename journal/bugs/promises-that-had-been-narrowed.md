# Promises had been narrowed, and known issues had lost their tests

**Found by:** an independent reading of the documents and their history.

**How it showed.** Assumption A4 had grown to cover all of "Outside the fault model", so a bug could be excused by adding a row there. The README's seventh promise had lost "slowness" and "slow or recovering".
The list lacked 88 promises that other documents make. Several documents contradicted each other, and some tests that are expected to fail had no known issue.

**Cause.** Nothing compared the lists with each other, or with the tests.

**Fix.** A4 names its four mistakes itself, and the seventh promise has its words back. D80 has lost its added assumption, since a late save already breaks the one that it had. `docs/promises.md` has the missing lines, as N1 to N88. Of those, N36 was changed, since it stated [a bug](a-holder-behind-head.md).

`tidelock list` was said to break P2a, because it scans. It prints no page's bounds, and a page of `list` also ends wherever a piece is lost. Either way each name is read at some moment while the command runs, so the command stays as it is.

**Test.** `tools/known-issues` fails if an expected failure has no entry, if an entry names a test that is not expected to fail, or if the README's list differs. It found six tests and trials that no entry named in full.

**Cost.** None.
