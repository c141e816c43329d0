# The doors' system calls

Doors use `epoll`, `recvmmsg` and `sendmmsg`, and all servers use segmentation offload. Two rivals, on
`peak-loss.toml` ([the method, and the noise](alternatives.md)):

- **io_uring** (`bedb57d`, `ALT_URING=1`): a multishot receive into provided buffers, batched sends, a
  registered socket and deferred task work. A busy door spins on a flag, with no system call.
- **No offload** (`f37726c`, `ALT_OFFLOAD=0`).

| | p50 ms | p99 ms | p99.9 ms | server CPU us an operation |
|---|---|---|---|---|
| default (four runs) | 1.11 to 1.30 | 3.2 to 43 | 9.8 to 52 | 43.0 to 44.7 |
| io_uring | 1.22, 1.10 | 6.7, 3.1 | 10.5, 7.2 | 43.5, 42.8 |
| no offload | 1.20, 1.11 | 2.9, 2.6 | 4.1, 3.7 | 43.5, 43.1 |

io_uring made no difference that we could see, and needs Linux 6.1, so the plain calls stay.

Offload made none to the median either. Both runs without it had a better tail than any of the
default's, but so did runs of several unrelated switches, so we take that for luck until longer runs
say otherwise. At the peak a round has only one or two stamps, so trains are short. Offload stays for
the longer rounds of higher rates ([sequencer-threads.md](sequencer-threads.md)), where this
comparison was not run.
