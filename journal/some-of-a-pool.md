# Some of a pool

## The problem

A user of 8d013286 ran 40 schedulers that each chose 8 free machines of 1,000 and called `acquire_all`. Half were told busy, since one name in the way refuses the call. Nor could one call take 2 of a machine's 8 GPUs. The aim was under 2% busy.

## Where the choice is made

| option | verdict |
|---|---|
| The library tries again with other names | No. Each try is a saved write, and in a full pool most fail. |
| The machine keeps pools, and a call names one | No. It is a second kind of state, with its own calls, rights and limits. Schedulers also choose by what only they know, such as a machine's rack. |
| The library takes any number of names, and offers a request's worth at a time | No. Each request is all or none, so it would say busy while enough names were free in different requests. |
| **One request with more names than it needs** | Yes. It takes the first so many that are free, so the caller's order is its preference. |

`AcquireAll` is now the case in which every name is needed, so the rule is written once. The result is the old one, with a zero token for each name that was left.

- **Names share their starts on the wire,** as a gang's do. Plain names of 20 bytes would have allowed 33 candidates.
- **There is a secret for each lease, and not for each candidate,** which saves 384 bytes. The price is paid only by a client that was evicted with the call in flight: it must try each secret on each name to give back what it may have won.
- **In doubt it prefers names that have room.** Otherwise it would count as a rival of every overdue holder that it passed, and end leases that it had no need of.
- **It is no meeting of the [lanes](lanes.md).** The router sets a token aside for each candidate, as it does for `acquire_all`.

## The trial

Forty Python clients on a local cluster each drew a random sample of the same list of free machines, and all called at once for 8. Each row is ten such rounds, on a machine with a load of about 60.

| free machines | names offered | busy, of 400 calls | median, ms |
|---|---|---|---|
| 1,000 | 8, with no count | 207 | 5.9 |
| 1,000 | 12 | 25 | 5.4 |
| 1,000 | 16 | 3 | 6.0 |
| 1,000 | 32 | 0 | 5.4 |
| 1,000 | 64 | 0 | 5.2 |
| 400, of which they take 320 | 32 | 16 | 5.2 |
| 400 | 64 | 0 | 5.0 |

So twice the count meets the aim in a pool with room, and a nearly full one needs all 64. `SomeNames.FortySchedulers…` keeps the trial as a test.
