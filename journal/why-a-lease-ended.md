# Why a lease ended

## The problem

A user of 8d013286 paused, killed and revoked holders. Python gave the paused and the revoked one the same error. The cluster still had the changes, but only `watch --after 0` showed them, only while none was forgotten, and an expiry did not say when the last renewal had come.

## The last renewal

| option | verdict |
|---|---|
| A date in each claim | No. A claim fills two cache lines exactly, and a renewal writes only the first. |
| A change for each renewal | No. Renewals are most of the traffic, and the history would hold a fraction of the time. |
| **The deadline less the TTL, noted at the expiry** | Yes. It costs a renewal nothing, and an expiry three bytes. |

The price is that a last renewal with another TTL gives a wrong time. The libraries' own renewals never ask for one. The figure is in lease time, which leaves out outages.

**A wrong guess:** that the two new fields could follow the change's actor. Released C++ clients decode an actor strictly, and would have shown every expiry with no principal.
Only the end of the whole record is ignored by every release, so they go there. A snapshot does not say how long a record is, so such a change has a kind of its own.

## Preempted or revoked

The history knows exactly, since the preemptor's own request makes the change. A holder learns of it from a later renewal, and its claim has only one bit for both.
A new bit would change the snapshot's claims, for a diagnostic. So the refusal says "preempted" if a preemptor is in the name's line, and the holder asks within a round trip of the revocation.
A gang's lease has another name than the member that was preempted, and so is told "revoked". A new reason would be malformed to released clients, so the message tells the two apart.

## Paused or cut off

| option | verdict |
|---|---|
| Paused if no renewal was sent in time | No. A process that is stopped with a renewal in flight would be told that it was cut off. |
| A timer for each lease at its doubt, which fires late after a pause | No. It costs every renewal a move in the heap. |
| **The client's loop adds up how late it woke, and a lease compares that sum with the one at its last renewal** | Yes. It is one comparison for each step of the loop, however many leases there are. |

The sum includes a stall that the loop has yet to notice, because the program's thread is often the first to run after `SIGCONT`. Java already had a thread that looks at each lease eight times in a TTL, so it uses the gap between two looks.

**A wrong guess:** that every refusal of a renewal reaches its lease. A keep-alive that is denied is simply sent again, so the first version told a holder whose key had been revoked that it was cut off.

## The command

It reads the history through an ordinary watch from the oldest revision, so it gets the streams' index and needs no new request. The tenures are built by the code that answers `audit --name`.
A busy cluster forgets its oldest changes while they are read. The command then starts again a sixteenth further on, and doubles that each time.
