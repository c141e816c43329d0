# Metrics and a page that cost the servers nothing

**Where HTTP lives.** Only reasoned, not tried. An HTTP thread in each server is what Prometheus expects,
but it puts a parser that strangers can reach beside the keys and the log, needs a certificate on every
machine, and cannot say why the *group* is not serving. So one separate process reads the sealed reports
that `tidelock status` already used. The servers' share is one report each and one read a second, however
many people look, plus the reads of a search. The price: the monitor holds the cluster key, and a server
that it cannot reach looks dead. The rules take the `max` over monitors for that reason.

**Latency.** The monitor's own read gives one sample a second, too few for a p99. The doors already kept
each call's arrival time, so they now count it into 20 buckets: 15 ns a call in a loop of its own.

**What it costs.** All on a 32-core machine with a load average of 45 to 80, at 50,000 operations a second,
with a scrape, an overview and a search every second.

- Three 10 s runs each way told nothing. CPU for each operation was 72, 76 and 95 us without, and 77, 80
  and 84 with; p99 was 38, 48 and 71 ms without, and 40, 116 and 133 with.
- So in one 80 s run the monitor was frozen or thawed each second, in random order. Medians over the
  100 ms slices, frozen against running: p50 19.5 against 17.8 ms, and p99 52 against 50 ms. The first
  slice of each second, where its work falls, was worse with it (p50 15 against 26 ms, of 40 slices each,
  where the quartiles of all slices were 7 and 60).
- A repeat, on a yet busier machine: p50 72 against 75 ms, and p99 160 against 162 ms; in the first slices,
  p50 65 against 79.
- That shows no cost overall, but could not have shown a small one, and the first slices were worse both
  times.
- On a quiet machine at `caac62a`, `peak-loss` had a p99 of 2.76, 2.51 and 2.32 ms with a monitor running, and
  2.77, 2.33 and 2.26 without.
- The monitor itself used 0.18 s of CPU in a minute with the page open, and 16 MB.

**Getting in.** Pasting a key into a browser would hand out the right to hold leases in order to look at
them. A pass is a MAC under the key instead. Searches run under the viewer's own credential, so the rules
of access stay in one place, the state machine. Whether a principal is in force is known only while the
cluster answers, so Prometheus gets a pass from the cluster key that opens nothing else.

**What the tests found.** With an answer made before routing, cpp-httplib 0.11 honoured a `Range` under
status 200, so ranges are now ignored. It also has no bound on headers: a million of them took the process
to 135 MB. It has no setting for that, so the monitor gives it a connection of our own, which ends after
32 KiB. Refusals by a standby count as `requests_refused`,
so the overload alert looks only at the sequencer that stamps.

**Not checked.** Grafana is not in Debian 12. Each of the dashboard's queries returns data from a real
Prometheus, but nobody has seen it drawn.
