# A wrong MTU stopped lease time

**Who found it.** [A test of an earlier fix](sessions-drained-leases.md#one-large-call-stops-lease-time), and then an independent test under stress.

**How it showed.** Both sequencers' links dropped datagrams over 576 bytes, and one client repeated a large call. A dead holder's lease of 3 s was still held after 30 s, though small calls were answered (P5e, P8a).

**Cause.** Any call that kept being lost stopped the clock. And lost calls came back together, so renewals were lost again beside the large call, or in a full batch of their own.

**Fix.** Frontends say whether they are missing a renewal, due or not, or only a large call of another kind. Only the first holds the clock. The earlier attempt went by urgency, and so missed early renewals.
A session that loses a batch larger than any that has passed halves its batches for 5 s, so a large call goes alone (`BatchRoom`).

**Cost.** One more byte in a heartbeat's padding, which earlier releases ignore. A frontend of 0.3.0 still stops the clock for any lost call. A session on such a link sends up to five times as many stamps, and is replaced only once some call cannot pass.

**Test.** `LeaseTime.RunsThoughOneLargeCall…`, `LeaseTime.ALargeCallThatKeepsBeingLost…` and `LeaseTime.RunsThoughFullBatches…`. On real processes the lease now passed on after 4.4 s.

**Still open.** The replicas keep trying other leaders and sequencers for that call, six views a second at first, and each try is a short outage. In the simulator a lease of 3 s lasts 5.5 to 7 s.
To stop trying would leave the call hanging wherever only the last candidate has a sound link.

## A large keep-alive

**Who found it.** An independent reader, who saw that the proof of a conflict between P7 and P8 does not cover it.

**Cause.** A keep-alive with 48 joins has about 1,000 bytes, and is a renewal. Its client repeated it for ever, so the clock stood still for as long.

**Fix.** The C++ and Go clients give up a keep-alive of over 12 joins after 400 ms, and put at most 12 in each for a minute. The story's handover is now 1.2 s late: those 400 ms, and the 800 ms until the frontend drops the call.
Always sending 12 would spare that delay. But a full group would need 22 round trips to join, where it needs 6, and a distant holder of many leases would fall back to plain renewals.

For the same reason the 400 ms grow with the answers' delay, and a slow answer to a small keep-alive ends the minute.

**Cost.** An outage of 400 ms that meets such a keep-alive costs one more round trip. A client of 0.3.0 still stops the clock.

**Test.** `LeaseTime.RunsThoughOneLargeKeepAlive…` and `TestALargeKeepAliveThatGetsNoAnswerIsSplit`.
