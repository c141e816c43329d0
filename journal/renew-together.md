# Renewing a client's leases together

**The problem.** In `holders.toml` each runner holds 24 leases, and each lease had its own timer. So every renewal
cost a datagram each way, with its encryption and its proof, where one datagram has room for all 24. The aim was at
most 0.25 datagrams an operation, with at most 10% more renewals. Acquires and releases alone cost 0.14.

Calls that are made at one instant already share a datagram. So both options change only *when* a lease is renewed,
and neither changes the wire format. Each lease keeps its own request, result and belief.

- **Take along.** When a renewal is due, also renew every lease that is due within a sixth of its TTL. This was built
  in C++; it is the commit "Renew the leases that are due soon along with one that is due".
- **A grid (chosen).** Round each renewal's time down to a multiple of 16% of the TTL, plus a random phase of the
  client's. A lease's first renewal comes up to one step early, and the others come two steps apart.

Each row is one run of `holders.toml` with a tenth of its clients and its rate. The machine had three times as many
runnable threads as cores, so about a fifth of the datagrams were retries.

| TTLs | design | datagrams an operation | renewals for each grant |
|---|---|---|---|
| all 10 s | a timer for each lease | 1.247 | 11.92 |
| | take along | 0.181 | 14.52 (+22%) |
| | grid | 0.241 | 12.26 (+3%) |
| each drawn from 5 to 20 s | a timer for each lease | 1.230 | 11.09 |
| | take along | 0.190 | 15.53 (+40%) |
| | grid | 1.233 | 11.37 (+3%) |

Taking along sends fewer datagrams, but the group must log and execute every extra renewal. A narrower window would
make fewer of them, and was not tried. The grid also spreads a fleet out again after an outage has aligned it.

**The grid does nothing for unrelated TTLs,** as the last row shows. Leases share datagrams if their TTLs are equal, or
if one is a multiple of the other. Grids of powers of two would align all TTLs, but a step that is long enough to
save datagrams would shorten some TTLs' periods by a quarter or more, so they were not built.

**Bursts.** A scheduler with 10,000 leases would send 5,000 renewals at once, and its other calls would wait behind
them. So a grid takes 64 leases, and the next lease starts a grid with a new phase.

**Go and Python.** One client with 24 leases made 240 renewals in 21 datagrams from Python, and in 45 from Go, where 20
is the least. Each Go lease has its own goroutine, and the first renewal of a step usually leaves before the others wake.

**At larger sizes** the result is not settled, since every run shared the machine with other work. Each row is one run.

| size | design | datagrams an operation | servers' CPU an operation | live leases lost |
|---|---|---|---|---|
| a third | before, then the grid | 1.492, 0.225 | 98 us, 101 us | 0, 0 |
| a third, both at once on a busier machine | before, and the grid | 1.902, 0.305 | 34 us, 33 us | 0, 0 |
| whole, on a saturated machine | before, then the grid | 1.563, 0.541 | 33 us, 33 us | 15, 6,506 |
| whole, a few minutes later, on a newer commit | the grid | 0.420 | 43 us | 0 |

The servers' CPU did not fall; it followed how much of the machine was free. The cause of the 6,506 lost leases was not
found. The datagram figures are too high by an unknown amount: the bench counts datagrams until its clients are idle, and
leases go on renewing meanwhile. That is how the mean of 1.563 came with a worst 100 ms of 1.43.
