# How many doors, how long to linger, and multicast

`130e4e4` has a switch for each; all but the fixed tick can also be set in the configuration. These are
runs of `peak-loss.toml` ([the method, and the noise](alternatives.md)). The default has six doors,
sends a copy to each replica, and stamps at once unless it did so in the last 120 us.

| | switch | p50 ms | p99 ms | server CPU us an operation |
|---|---|---|---|---|
| default (four runs) | | 1.11 to 1.30 | 3.2 to 43 | 43.0 to 44.7 |
| three doors | `ALT_DOORS=3` | 11.95, 2.06 | 352, 130 | 37.6, 35.6 |
| ten doors | `ALT_DOORS=10` | 1.15, 1.31 | 8.6, 68 | 59.7, 60.7 |
| no linger | `ALT_LINGER=0` | 1.24, 1.19 | 4.0, 4.5 | 44.9, 44.2 |
| a fixed tick of 120 us | `ALT_TICK=1` | 1.11, 1.21 | 2.6, 15.8 | 43.3, 43.5 |
| multicast | `ALT_MULTICAST=1` | 1.15, 1.12 | 3.0, 3.1 | 43.7, 43.1 |

**Doors.** Three cannot keep up. Ten burn four more cores and gain nothing. Six stays.

**Linger.** Without it the leader met 176 and 204 gaps a second instead of 100, so there were about
twice as many stamps, for no gain in latency. Under load a fixed tick is nearly the same thing as our
rule. It should cost a lone client 60 us, but one run of 200 operations could not show that (p50
1.15 ms against 1.20). The adaptive rule stays, on that reasoning and not on a measurement.

Where the replicas are far away the linger [grows with the distance](separate-machines.md).

**Multicast.** Both runs were good, but the median is within the default's range, and on loopback the
sender's kernel still makes the five copies. Copies stay the default because they work on any network.
Multicast remains a setting.
