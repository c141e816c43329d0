# Patient frontends

**Where the replicas are far away, a busy frontend sleeps for up to 250 µs between two reads of its socket, and no longer spins.** On `region-churn` the frontends went from 4.6 cores to 3.5.

The sequencer stamps once in each linger, which is about 0.8 ms there. So a call gains little by being read at once. Beside its replicas, and for rare calls, a frontend waits as it did.
[Dozing had lost three times](sharing-the-cores.md#dozing-frontends-lost-a-third-time), last while execution could not keep up.
