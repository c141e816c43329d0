# A wait that resumed at another gateway thread got no notice

**Found by:** an independent test of 9f0c80d8 (clients-3).

**How it showed.** With one gateway of four threads and no fault, 15 to 17 of 40 dead holders' leases reached their Java waiters after over 100 ms, and the slowest after 214 ms (P8a). Behind HAProxy 22 of 40 did. With waits of about 6 s, the slowest was 31 ms late.

**Cause,** from reading the code. Java ends an attempt after 15 s and sends it again, and the new connection usually reaches another thread. Notices go only to the client that joined the queue, so the new `Place` finds its turn by polling every 200 ms. Any keyed HTTP wait that resumes at another gateway does the same.

## Still open

Notices should go to whoever last spoke for the place. No fix has been tried, and no test shows it yet.
