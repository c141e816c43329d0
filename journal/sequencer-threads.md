# The sequencer's threads

A bare thread carries only 65,000 to 100,000 client round trips a second on our machine, and we need
250,000. But stamps must have one order.

## One core, many doors

- *Equal threads that share a counter and a clock.* Only reasoned about. Stamps would leave out of
  order and look like gaps, batches would be emptier, and votes would have to find their thread.
- *One core thread that stamps, and doors that talk to clients.* Kept. A socket filter steers each
  connection to one door by its id, so doors share no state and the core routes answers by arithmetic.
  The threads pass encoded batches through single-writer queues, and wake each other only when the
  reader has said that it sleeps. The core does not say so while it lingers.

At 100,000 operations a second from 4,400 sockets the eight doors used 174% of a core together, and
the core 18%. That was one run on an overloaded machine (load average 38 on 32 cores), where waiting
makes batches fuller, so it shows the proportions and no more. Whether busy doors should sleep, nap or spin
is in [latency.md](latency.md).

## Trains

Without multicast the core sends each stamp five times. The kernel takes a run of equal datagrams to
one address as one packet, so nearly full messages are padded to the full size, and each replica's
copies go out side by side. The sender's CPU time for one round to five sleeping receivers, in three
alternating runs of 1,500 rounds on the same overloaded machine:

| stamps in a round | one by one | in trains |
|---|---|---|
| 2 | 72 to 80 us | 49 to 58 us |
| 8 | 208 to 254 us | 60 to 72 us |

## Retries

A door holds back a retry of a call in flight, and repeats a recent answer from memory. We planned a
small cache for each connection. One table for the door, in which a new call takes an old one's place,
has a fixed size and also suits a connection with hundreds of calls in flight. A stamp can become a
no-op without the door hearing of it, so a retry is held back only for twice the usual time to an
answer, between 5 and 250 ms. Those figures are reasoned, not measured.
