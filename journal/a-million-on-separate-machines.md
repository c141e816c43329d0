# A million a second on separate machines

## The question

One machine cannot show whether the main job holds when every client has its own socket and the sequencer's copies cross a real link.
At a million requests a second, the load generator and the servers also fill its 32 cores together, so neither's limit can be told from the other's.

1. What do Tidelock's own datagrams get through one machine's link? The sequencer needs about 2.3 Gbit/s for a million requests a second.
2. What is the highest rate that three zones hold with 1% loss, and what limits it? The targets are 1,000,000 a second with a p99 within
   five times the bare round trips, and 250,000 a second on four proxies. [Earlier commits](frontends-on-separate-machines.md) had a p99 of 22 ms with eight proxies, and 79 ms with four.
3. At that rate, is every answer right when a zone is lost in silence and returns, and when all replicas lose power?
   Is it right through an upgrade from `2b3d9dc`, at a rate that `2b3d9dc` can carry?

The first question needs only a few machines, and its answer decides how many the others need.
