# A key's waits, or its backlog, shut out its renewals at a gateway

**Found by:** an independent test of the gateway.

**How it showed.** With 950 waits on 1,000 connections, every renewal got 503 until the lease had expired (D19). With 2,048 calls waiting for the cluster, renewals were refused too, and so were the later steps of admitted waits.

**Cause.** Both limits counted all requests alike.

**Fix.** `leases::traits_of` classifies a request once, and `Upstream::admit` is the only place that refuses it. Upkeep that finds its share used up has a sixteenth of the connections to itself, which keys share by the same rule. The limit on a backlog applies only to new work.
A larger share of one common budget would not do: one key's renewals could then take the room of other keys' new work.

**Test.** `test_a_keys_waits_leave_room…` and `test_a_backlog_of_new_calls…` in `upkeep_test.py`.

**Cost.** By default one key can have about 16,400 waits and watches at a gateway, not 17,500.
