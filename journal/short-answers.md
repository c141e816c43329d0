# A `get` of a name with many holders is short

## The problem

In `region-hot`, 264,000 reads a second ask for a few names that have dozens of holders. Each answer filled a datagram, and all of them crossed the sequencer's one loop:
205 MB a second in a prototype's measurement, against 35 with one holder in each. A refusal already gave only the oldest holder.

## The options

Release 0.4.0 documents "the oldest holders, as many as fit a datagram". So a program may rightly read one answer of a semaphore of five, and expect all five.

| option | verdict |
|---|---|
| Every first answer lists only a few | No. It breaks that program, and released clients that run it. |
| A new request for a short answer, which the libraries' `get` sends | No. It breaks the same program once that is rebuilt. Each client would also need the old request until `finalize`, and released clients would gain nothing. |
| The same, as an option of `get` | No. The default would still collapse. |
| **A first answer is whole if the holders fit, and otherwise has 128 bytes of them** | Chosen. An answer that was complete still is. One that was cut short is cut shorter, so a program that needs the rest already pages. No client changes. |

That is one to five holders, by the length of their values. Later pages still fill a datagram, so reading all of a name takes at most one more round trip.
The rule waits for cluster version 4, since a logged read of an older version must replay to the same bytes.

**What it leaves.** A hot name whose holders just fit still fills its answers: up to 15 holders with values of 48 bytes, or 7 through the libraries, whose answers also name the actors.

[one-credit-window](one-credit-window.md) has the runs of `region-hot`.
