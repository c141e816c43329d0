# Reading the manual

A model that had not seen the project followed the manual of 925dc725, in the role of an engineer who knows etcd. No person took part.
It read the source only afterwards. Thirteen network namespaces stood in for machines, each with its own folder and files.
It did not try the package, systemd, Kubernetes or the libraries, and there was no load.

| task | result |
|---|---|
| Set up 0.2.0 with three proxies, upgrade, finalize, name three zones, move to role keys, and cut off the zone of the leader and the stamping sequencer for 8 s | A client of 0.2.0 held a lease of 5 s throughout, and was never in doubt. |
| Set up a new cluster in three zones | It served at the first attempt. |
| Hold, renew and release with `curl` | The example worked, with the key's path changed. |
| Say when a lease expires | The answer matched `believe_until` and `LeaseClock`. An abandoned lease of 3 s passed on after 3.02 s, and one of 5 s after 15.06 s with an outage of 10 s. |

| stumble | fix |
|---|---|
| After every process that the operator had started was restarted, `finalize` was refused: sequencers outlive their controller. The page did not say how to restart one. | `upgrades.md` and `upgrade status` say how. |
| The upgrade did not mention monitors and gateways. | It names them. |
| A client of 0.2.0 refused the file with zones. The page did not say which files need zones, or what to restart. | `zones.md` has the steps. |
| The move to role keys took three sections of two pages, and the upgrade did not warn that every client needs a new key. | `upgrades.md` has the steps. |
| In that move, `retire-cluster-key` said to copy `proxy.key` to the proxies, which still followed `cluster.key`. In a second rotation, such a proxy ignored its `proxy.key`. | The message says which proxies take which file. |
| The retirement ended with "which was the only one in this file already", as if it had done nothing. | It says that an earlier run took the old key out. |
| The setup spoke of two keys where `init` makes four, had no zones, and never said to start replica 0 or to check the result. | `operate.md` has one file for three zones, and five steps. |
| `status` failed on the monitor's machine, for lack of `cluster.key`. | The setup has a table of keys. |
| Before its fifth replica started, a new cluster's `status` said that the others "may have forgotten saved writes". | The setup says to expect that. The message is unchanged. |
| `deploy/README.md` started controller 0 on every sequencer's machine. | It numbers them. |
| The rule of expiry was spread over four pages, and the clearest statement was on the page for etcd's users. | It is in `leases.md`, with a table of when lease time runs. |

The model then repeated the upgrade by the new steps, with the servers in the opposite order, and the holder again stayed safe.
When only the holder was cut off, its lease of 5 s passed on 4.6 s later.

Left as it was: `rotate-principal` leaves an empty file `cluster.key.revoked-in-…`, which no page names.
## A second reading, with the package

Another model followed the manual of 9f0c80d8 from a fresh clone. Each machine was a network namespace with its own copy of a minimal Debian 12, where `apt` had installed the package. The units' commands were started by hand, as the user `tidelock`.
It set up three machines, replaced one at its old address and one at a new address, took a backup, destroyed every machine and restored. A lease of ten minutes outlived both replacements.

| stumble | fix |
|---|---|
| `restore` could not write `tidelock.toml`, which root had made. The manual asked only that the keys belong to `tidelock`. The cluster had run well until the disaster. | The setup changes the file's owner. |
| With the manual's alias, `backup` and `add-principal` failed in the home directory, with "filesystem error: status: Permission denied". | The alias comes with a `cd`, and says why. The message is unchanged. |
| The runbook treated a replica's machine and a sequencer's apart, and said that a sequencer needs its old address. With three machines one machine is both, and a new address worked. | `operate.md` has the steps. |
| With one replica up, `status` said to bring back one of the other two, though a new cluster needs all. | The setup says to expect that. |
| The tutorial began only from a checkout. | It also names `tidelock up`. |
| The example of a cordon lacked the line that shows the holder. A new test of the examples found that. | It has the line. |

Copies of the three-machine file as other editors would save it showed no misreading. Of 27, six were refused with the line or the key: three break TOML, and three lack a value. A client's file, a key file and a gang's list of names showed none either, nor did the first two in Go.

## The manual is no shorter

The aim was 45,000 words with the internals. At 9f0c80d8 the users' pages alone had 53,500. They now have 54,200, and the internals 45,400.
About 3,900 words on rare cases went from the topics' pages to `edge-cases.md`, so that the usual path comes first. **That is a move, and no cut.** The page was first put among the internals, which made the users' pages look like 50,000 words; but programs rely on what it says, so it is a users' page.
Under 1,000 words were repetitions that could go, and the new sections on installing, alerts and a lost machine added more than that. The rest mostly states limits and behaviour, once each, and no true fact was to be lost. A manual of 45,000 words would need a product with fewer rules.
