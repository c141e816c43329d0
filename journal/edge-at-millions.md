# The edge at millions of requests a second

The sequencer took 830 to 1,180 ns for each operation, and 2.5 million a second leave it 400. A frontend
thread carried 320,000 to 500,000 renewals a second in full datagrams, or about 100,000 lone ones.

## The roofline

| | limit | why |
|---|---|---|
| the sequencer's five copies of a stamp | 40 to 50 ns an operation in trains of 32; 680 to 850 ns one by one | the kernel's cost is for each packet, and a slot holds 26 operations |
| sealing a stamp and opening its results | 18 ns | two passes of 232 ns ([faster-cipher](faster-cipher.md)) |
| the sequencer's own logic | about 100 ns, by estimate | it reads each request's length and each result's frontend, from lines that another core wrote |
| a frontend's call in a full datagram | about 400 ns, by estimate | 6 us in the kernel for 24 calls, one decoding, one AES block, and two lookups |
| a frontend's lone datagram | 5 to 7 us | the kernel, in and out |

## How it was measured

A whole cluster and its load need 32 quiet cores, and then hide the edge behind the replicas. So
`tests/micro/edge_costs.cc` runs one real sequencer process, and plays the clients and five replicas that keep no state.
It reports each thread's CPU time for each answered renewal, idle spinning included.

```sh
ninja -C build tidelock edge_costs && build/tidelock init -c /tmp/edge/tidelock.toml
build/edge_costs build/tidelock /tmp/edge/tidelock.toml 48 24 2500000 3
```

Each row is one run of 3 s, on 32 virtual cores of an AMD EPYC without AVX-512. "Before" is d9ae2d71, whose runs met a noisy
host. "After" is a build whose threads [slept instead of spinning](frontend-threads.md), so its times hold wake-ups and no spinning. Times are in ns.

| 48 connections, 24 calls in a datagram | offered | answered | p99 ms | main thread | sending thread | frontends |
|---|---|---|---|---|---|---|
| before | 2,500,000 | 1,348,000 | 529 | 591 | | 3,825 |
| before | 1,000,000 | 963,000 | 233 | 791 | | 4,084 |
| after | 1,000,000 | 1,000,000 | 1.7 | 758 | 123 | 2,282 |
| **after** | 2,500,000 | **2,500,000** | **4.0** | **304** | 162 | 1,781 |
| without the sending thread | 2,500,000 | 2,500,000 | 5.2 | 371 | | 1,761 |
| without padded results | 2,500,000 | 2,500,000 | 6.7 | 349 | 138 | 1,793 |
| with OpenSSL's cipher | 2,500,000 | 2,500,000 | 3.1 | 330 | 157 | 1,901 |
| after | 5,000,000 | 2,600,000 | 355 | 318 | 65 | 2,509 |

The main thread's cost is mostly for each round, so it falls as the load rises. We did not find out what limited the last row.
The one thread that plays all five replicas may have.

## The sequencer

- **Trains for each address** (`net/udp_gso_batches.h`). A train used to be consecutive datagrams, so the port held 16 stamps back to line up each
  replica's copies, and answers for several proxies formed no trains. Now each datagram joins its address's latest train, up to 44.
  A stamp is stored once for all five. This was not measured apart.
- **Padded results** save 45 ns. The results of a full slot are about 900 bytes, and their trains averaged 1.5 datagrams. From 650
  bytes on they are now padded to the full size. That costs 60% more bytes on one link, which still carries a fifth of what the sequencer sends.
  Holding them back to pad only to the longest was not built: it needs a queue for each peer.
- **The sending thread** saves the main thread 67 ns, and costs 95 ns more in all. It only makes the system calls. The prototype also
  sealed there, and was unsafe while keys changed; with the faster cipher sealing is not worth moving. Batches under 40 datagrams
  leave from the main thread, so below about a million a second the thread mostly sleeps.
- **The relay only copies.** It finds each result's end and its frontend, and appends the bytes. Encoding them again was 10% of the main
  thread's samples. This was not measured apart either.
- **The cipher** saves 26 ns here, and 120 ns in the frontends.

## The frontends

In a profile at saturation, finding, adding and forgetting calls took 32% of a frontend, and copying into their buffers 12%. It was
all cache misses: 8,192 remembered answers are 3 MB, and each is touched once more, when it is forgotten.

- **`RowTable`** replaces Abseil's map. That map can prefetch only the start of a group of slots, and not the row behind a pointer.
  The oldest answers are now prefetched 16 calls ahead, and the calls of an `Answers` all together. Those functions now take 7%.
  On one shared core at 200,000 a second, a call fell from 2,335 and 2,570 ns to 1,645 and 1,801.
- **A ring of answers apart from the open calls** would take a sixth of the memory. It was not built, since prefetching left too little to gain.
- **A connection's flow ends with its last call.** It used to stay for two seconds, so a million clients kept a million cold flows.
- **The table of connections grows** from 32 KB, where it took 4 MB in each frontend, and holds two million in place of 524,000.
  Clients never say that they have left, so beyond the old size only those heard in the last 20 s make it grow.
- **Each request is decoded once,** for its cost and its secrets together. The second decoding was 2% of the samples.
- **A wrong guess: prefetching connections and hosts for each batch** was to gain 10 to 15%. With 30,000 connections over eight
  frontends it gained nothing (21.0 us with it, 19.7 without, which is within the noise): those tables fit the cache. With all on one busy core, the lookups' share of the
  samples fell from 6.4% to under 3%. It stays for larger fleets, which were not measured.
- **Replies already shared their system calls.** Trains to clients would need equal sizes, and a client's datagram cannot be padded.

A lone datagram still costs the kernel three quarters of a frontend's time, so only clients that share datagrams can go much further.

**Handshakes** take 48 us, nearly all of it X25519. Each frontend still allows 10,000 a second, which is half of its thread. With eight frontends,
a million separate connections therefore need 12 s to return, and more proxies shorten that.

## The whole cluster

One short run each, on the same kind of machine, with five real replicas and the bench. `capacity` and `region` had 1 million preloaded leases in place of 9.5 and 8.5.

| workload | answered | p99 ms | the generator's p99 lateness, ms | frontend threads | the busiest execution thread |
|---|---|---|---|---|---|
| `shared-sockets` at 750,000 | 750,000 | **3.7** | 0.09 | | |
| `capacity` at 1,250,000 | 1,250,000 | 705 | 672 | 5, spinning for about 45% of their time | 99% busy |
| `region` | 1,000,000 | 2,967 | 2,519 | 8, spinning for about a third | 88% busy |

In the last two, nearly all of the latency is the generator's own lateness, and the execution thread is the next limit. `top` shows the frontends at 99%, but that is spinning.
In `capacity` a call costs a frontend about 2 us, five times the estimate above. We guess that two virtual cores share a real one,
and that spinning takes from its neighbour. No function has over 7% of a frontend's samples.
