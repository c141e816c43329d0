# A wrong MTU stopped lease time

**Who found it.** [A test of an earlier fix](sessions-drained-leases.md#one-large-call-stops-lease-time), and then an independent test under stress.

**How it showed.** Both sequencers' links dropped datagrams over 576 bytes, and one client repeated a large call. A dead holder's lease of 3 s was still held after 30 s, though small calls were answered (P5e, P8a).

**Cause.** Any call that kept being lost stopped the clock. And lost calls came back together, so renewals were lost again beside the large call, or in a full batch of their own.

**Fix.** Frontends say whether they are missing a renewal, due or not, or only a large call of another kind. Only the first holds the clock. The earlier attempt went by urgency, and so missed early renewals.
A session that loses a batch larger than any that has passed halves its batches for 5 s, so a large call goes alone (`BatchRoom`).

**Cost.** One more byte in a heartbeat's padding, which earlier releases ignore. A frontend of 0.3.0 still stops the clock for any lost call. A session on such a link sends up to five times as many stamps, and is replaced only once some call cannot pass.

**Test.** `LeaseTime.RunsThoughOneLargeCall…`, `LeaseTime.ALargeCallThatKeepsBeingLost…` and `LeaseTime.RunsThoughFullBatches…`. On real processes the lease now passed on after 4.4 s.

**Still open.** The replicas keep trying other leaders and sequencers for that call, six views a second at first, and each try is a short outage. In the simulator a lease of 3 s lasts 5.5 to 7 s.
To stop trying would leave the call hanging wherever only the last candidate has a sound link. And a keep-alive that names dozens of new leases is both large and a renewal, so it still stops the clock.
