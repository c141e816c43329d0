# A load generator of flat rows

**Nine in ten clients of a shared socket are now rows, over the library's own connection.** With the same servers the generator takes
a fifth to two fifths less CPU, and fewer cores of its own. That is well short of the halving that a prototype had promised.

## The problem

`region-churn` is meant to reach two million operations a second. An operation cost the generator 5 to 6 us on one machine and 10 on another,
so it would have needed a third of the machine or more. It kept 10 cores to itself at 0.7 million.

The profile was flat: 61% in the program, 31% in the kernel, 3% in the cipher, and no function over 3%. The largest were all waits for memory:
the heap of timers, `operator new`, the recorder's tables, and each client's `Group`. A client is an `Actor`, a `Client`, an `Acquirer`, a `Group`,
and for each lease a `Holding`, a timer, and entries in three tables. [Prefetching](a-generator-that-keeps-up.md) had already taken what it could.

## The roofline

For `region-churn` at 0.7 million a second, on the machine of the table below. The first two rows are shares of the new generator's profile; the others are estimates.

| what no design can avoid | us an operation |
|---|---|
| the kernel: about 0.25 datagrams out, with their delivery on loopback, those that come back, and 4,000 beats a second in each worker | 3.5 |
| sealing and opening them | 0.3 |
| encoding a request, decoding its answer and certificate, and two or three records | 0.5 |
| a client and a lease from memory, fetched ahead | 0.1 |
| **in all** | **4.4** |

So the datagrams are most of it, and the generator must not send fewer than the library would. Their number follows from the workload's 190 sockets
and the library's spacing, and hardly from the rate. The cost of an operation therefore falls as the rate rises.

## The options

| option | verdict |
|---|---|
| Tune the library: a wheel for its timers, fewer allocations | Not built. The functions concerned were about an eighth of the profile |
| Rows all the way down to the socket, as in the prototype | Not built. It handled no fault, and would repeat the 500 lines that pace, retry and search. `Connection` is only about 5% of the new profile |
| Rows that turn into library clients at the first trouble | Not built. The library would have to import an identity with its open writes, and a fault would bring the old cost back just when it hurts |
| **Rows in place of `Actor`, `Client`, `Acquirer`, `Holding`, `Group` and `Recorder`** | Chosen |

Sealing, certificates, pacing, retries, the search for a frontend and the turns of `Admission` (now in `bench/turns`) are the library's, as are the formulas for belief and for the time of a renewal.
`Roster` repeats the rest: write numbers, batches, urgency, `Resolve`, registering again, and keep-alives. **That is the price: some 1,200 lines that must follow the client's rules when those change.**
A tenth of each socket's members stay on the library, and the result has both kinds' figures, so a difference shows.

Waits and gangs are made by that tenth. A population with over a fifth of those, or with busy clients, or with many leases each, stays on the library altogether.
Rows leave out the rules that such clients need (streams, several groups, the scout, the fallback to few joins), and five for rare cases: rule 14's own backlog, `RegisterHolder`,
waiting for a rotated key, refusing a grant below the token floor (the checker sees that), and giving back by its secret what an evicted client may have won (it expires).

## What it gained

A quiet machine of 32 cores, the same servers, and three alternate runs of be2d451c and 9b4f2f01. The runs were short (5 or 6 s after the warm-up), with no preloaded leases.

| | generator | workers | CPU, us an operation | the busiest at work | late at p99, ms | p99, ms |
|---|---|---|---|---|---|---|
| `region-churn` at 0.7 | old | 10 | 10.7, 10.8, 10.9 | 67 to 68% | 0.8, 0.8, 0.9 | 45, 26, 195 |
| | old | 8 | 9.7, 9.9, 9.9 | 82 to 87% | 3.4, 1.9, 3.7 | 646, 389, 132 |
| | **rows** | **8** | **8.5, 7.9, 8.4** | 61 to 68% | 0.8, 0.8, 0.7 | 16, 142, 71 |
| | rows | 5 | 6.5, 6.5, 6.7 | 89 to 92% | 184, 65, 23 | 209, 88, 168 |
| `capacity` at 0.6 | old | 12 | 5.1, 5.3, 5.5 | 57 to 62% | 2.7, 4.8, 3.8 | 135, 121, 61 |
| | rows | 6 | 3.5, 3.4, 3.3 | 81 to 83% | 34, 3.7, 8.1 | 98, 12, 47 |

The servers were near their ceiling, so the last column is mostly noise. Fewer workers cost less, since each has its own beat.
With 8 workers on both sides the gain is only 15%, because the old run was slower and so sent fewer, fuller datagrams (0.12 to 0.19 an operation, against 0.21 to 0.28). The program's own share fell from about 6 us to 4.
That leaves the generator at 1.9 times its roofline, with no function of its own over 2.5%. Two million a second has not been run.

Both generators offered the same: 0.925 against 0.923 requests an operation, and 0.26 keep-alives. In all nine runs with rows, their p50 and that of the library beside them were within 3%.
In a run with killed and paused clients, a killed sequencer and an outage of 11 s, the two generators completed 298,466 and 300,589 operations, left 18,172 and 17,922 unknown, and lapsed 1,045 and 1,087 beliefs. Neither lost a lease.

**A client with its own socket costs far more.** In `peak-loss` each has one, and none is a row. An operation takes the generator 18 to 21 us of work (44 to 48 with spinning), and the servers 31 to 33.
It sends 1.08 datagrams, against 0.06 in `capacity`.

## Falling behind

On a mix of reads, short claims and waits, the old generator once fell 47 s behind. We do not have that file, and did not reproduce that figure. A mix like it showed two faults, either of which lets a worker fall behind without bound:

- **Workers were counted by arrivals.** A short claim is two requests, and a wait may take a poll and a `Confirm` too. Our mix of 75,000 arrivals a second got one worker, which made 113,000 operations and the polls. Claims alone could have given it over 200,000. Workers are now counted by requests.
- **Each population's first socket went to the first worker.** With few sockets in each, a few workers had all the load and the others none. The dealing now goes on from one population to the next.

A socket is still not divided, so one socket cannot carry more than one worker can.

## Wrong guesses

- We expected rows to cost 2.5 us, and gave `region-churn` 5 workers. Those were 90% busy, and their lateness was most of the tail. The constants now give it 8, and `capacity` at 0.6 also 8, which has not been timed.
- Counting releases gave `peak-loss` a twelfth spinning worker, and its p99 went from 3.1–3.7 ms to 3.6–4.4. A worker's budget of datagrams rose by as much, and it has 11 again.
