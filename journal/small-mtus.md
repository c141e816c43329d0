# Small MTUs

## The problem

Datagrams had up to 1,452 bytes. VXLAN, WireGuard and IPv6 tunnels have MTUs of 1,280 to 1,450, and both things that such a path can do were harmful.

- **It drops fragments, or large packets.** A client that made 300 acquires at once lost its lease, since renewals shared datagrams with the calls.
- **It passes fragments.** With 1% loss Linux kept each half-lost datagram for 60 s, in 4 MiB. After 30 s that was full, all fragments were dropped, and p99 was 4 to 30 s.

Requests may have 1,200 bytes, a snapshot's chunk 1,344 and a stored batch 1,320. None of those fits 1,280 with its headers, and none can shrink: programs, disks and servers of 0.4.0 rely on them.

## The options

| option | verdict |
|---|---|
| A setting | No. The default would be wrong somewhere, and an MTU can differ by link. |
| Find each path's MTU by probes | Not built. It would save the cost below on networks of 1,500. But a stamp is sealed once for all replicas, so the narrowest link rules them all. Every sender would need probes, a state for each peer and a way back when a route changes, in C++ and Go. It needs pieces too. |
| Keep slots as full, and cut the stream of stamps into datagrams | Not built. Most stamps would span two datagrams, so 1% loss would cost nearly 2% of them. |
| **Never send over 1,232 bytes. Fill messages to that, and cut a longer one in two** | Taken. Nothing is measured or remembered, so nothing can be wrong or late. |

## The rule

Senders fill a message to `wire::kFullMessage`, 1,168 bytes. Only a message with one large item is longer, and the seal cuts that into two pieces. No format above the seal knows of them.

- **Each piece is sealed.** Pieces of one sealed datagram would be simpler, but anyone could then spoil a message with a false half.
- **A waiting piece has one place, by a hash.** A later one replaces it, so lost partners do not pile up. The first design kept one piece for each sender, which any reordering would have defeated.
- **The first piece is a full datagram.** The failure detector takes a large batch that passed as proof that the link carries full ones. Only a snapshot's chunks are cut evenly, so that they still leave as trains.

## Beside release 0.4.0

A sender marks its counters, which that release takes as they come. A peer whose last datagram had no mark gets long messages whole, so a roll-back needs nothing. A peer that was never heard gets
both forms, and so does a frontend while its client searches. Until both ends are new, their path needs the MTU that it needed before. Below cluster version 4 a follower fills a stream's pieces as 0.4.0 did, since the golden logs pin them. Each is then two datagrams.

## Orders and reports

An order is padded to a full datagram, so that a replayed one draws no more bytes than it had. A backup's chunk is now two datagrams. So a server sends only as much of a report as its order paid for.
An operator that hears a first piece sends that server orders of two full datagrams from then on. That costs one retry for each command that gets a long report.

One gap is left. A command's first order to a server has 1,232 bytes, and a server of 0.4.0 may answer it with up to 1,452.

## What it costs

`region-churn` at 0.15 of its rate, with 500,000 preloaded leases, for 10 s after 10 s of warm-up. Loopback had no segmentation offload. The runs alternate, with seeds 1 to 3, on a machine
whose load was three times its cores. So batches were fuller than on a quiet one, and the CPU times are rough.

| | 1,452 bytes (f495e94c) | 1,232 bytes | |
|---|---|---|---|
| all datagrams, in millions | 2.11, 2.20, 2.31 | 2.29, 2.55, 2.31 | +8% |
| all bytes, in MB | 1,735, 1,763, 1,759 | 1,741, 1,791, 1,744 | the same |
| the servers' busy CPU, µs for each operation | 21.8, 22.6, 20.4 | 21.2, 22.6, 23.4 | +4%, within the spread |
| the same, with spinning | 22.9, 23.8, 22.9 | 23.6, 25.8, 24.9 | +7% |

A batch has 1,128 bytes where it had 1,320, so a full slot holds 15% fewer requests. **The cost at the full rate, where slots are full, has not been measured.** It is at most 17% more slots, and datagrams between servers.

The simulator's fleets count a datagram of over 700 bytes twice, whatever its size, so they pay all of that. Their windows are counted in slots too.

## What the tests found

- The first firewall of `small_mtu.py` counted 12,000 packets as too large. Those were trains, which a hook on the way out sees before they are cut up.
- Two stories passed only by their seeds. One bound is missed at 2 of 12 seeds now, and was at 4 of 12 before: see [that record](bugs/two-bounds-that-one-seed-hid.md). Seed 940003630 no longer meets its known issue, which a story still forces.
- **`burst-3` got worse.** Before, a handover was over 100 ms late at 1 of 6 seeds. It now is at 4 of 6, and at 5 of 6 with the clock that never slows. Calls are slow for a second at the burst's start.
  The first guess was the sequencer's least window, which is counted in slots and so holds 15% less. But with a window 17% larger, the same five seeds were 0.4 to 0.7 s late. [The sequencer's network was full](one-credit-window.md#two-old-misses-in-the-simulator).
- **`flood-of-calls` has a miss that its two seeds had hidden.** The other clients' p99 stays over 50 ms at 2 of the first 10 seeds with the old sizes, and at 3 with the new. The first guess was a full network queue, but no machine used over 80% of its budget. [It was the proxy's core](one-credit-window.md#two-old-misses-in-the-simulator).
