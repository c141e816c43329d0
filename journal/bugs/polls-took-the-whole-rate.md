# The gateway's polls took a principal's whole rate

**Found by:** an independent test of the clients.

**How it showed.** With `--rate 2000` and 400 idle HTTP waits, the principal's other calls got 503 (P5b).

**Cause.** The gateway sent an urgent `Confirm` for each wait every 200 ms.

**Fix.** `gateway::Place` uses the libraries' keep-alives, which cost an eighth as much and slow down over a rate. A `Confirm` still goes every 10 s, to check the condition and keep the receipt, and after 2 s with no answer, so that a gateway that is cut off says so.
Slower polls alone would not do, since a wait that has moved learns of its turn only by asking.

**Still open.** Waits that have moved do not slow down, so each takes five eighths of a call a second.

**Test.** `test_idle_waits…` in `waits_test.py`.

**Cost.** A wait hears that its condition has failed within 10 s, not 200 ms, and is `busy` if it ends sooner. It is still never granted after that, which is all that O4 and the libraries give. In an outage its 503 comes up to 2 s later.
