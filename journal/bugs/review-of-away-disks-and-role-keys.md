# Review of away disks and role keys

A reader who wrote neither reviewed c17eb39f ([disks that are away](../kubernetes.md)) and 0b851bd7 ([role keys](../role-keys.md)).

## Empty volumes gave a lease two holders

The manifests run `init --if-new` before every start. It never makes a founder, and one old disk makes the new ones count as lost.
But if all five volumes and the sequencers went on the keys' first day, a second set of disks began with no person involved.
That set waits out only the `max_ttl` that the keys were made for. The notes of a longer one, and of revoked keys, lie beside the operator's copy of `cluster.key`, which no pod sees.

On a local cluster made for 3 s, `set-limit max_ttl 1h` ran on a copy of the files, and a client took `printer` for an hour. Six seconds after the wipe, a second client got it.

No server can tell a new cluster from a wiped one, so a person must. `--if-new` now names a file, and makes no disk without it. The manifests mount it from an optional Secret, which the operator deletes after the first start.
`pod_life.py wipe` tests that. Refusing a longer `max_ttl` on the first day would hinder most new clusters, and still revive revoked keys.

## A proxy's key

- **It could answer calls at any frontend.** A call's id names the frontend that gets the answer, and the sequencer believed it. So a thief could have the result of its own request delivered as the answer to another's open call, if it knew or guessed the ids.
  That included an operator's call, and a sequencer's own listing of the principals. A `Confinement` now holds both rules for a proxy's requests, on the logged and the unlogged path.
- **It could write as the operator** through a sequencer that had started on a key file from before the roles. That sequencer learned of the retirement before it had the next key, and did not look again when the new file came.

The tests are in `tests/processes/role_keys_test.cc`, and each fails without its fix.

By reading the code, the security page understated two powers. A thief that poses as a sequencer can lie to other proxies' clients, or give those proxies false addresses, which outlast a rotation. And a monitor's key can hold up a retirement.
A fix for the addresses was [tried, and not kept](../what-no-server-can-know.md#where-each-case-stands).

## What held

- **Away disks.** The simulator's new trials `moves` and `resizing with moves` mix them with learners, clean stops, clones and cluster version 1. Every trial now fails if an away disk sends a vote, a confirmation, a promise or a pre-vote that counts.
  All 970 seeds passed, with 8,518 faults that moved disks and 459 admissions by a view. A spare's controller was not tried.
- **Release 0.2.0 (2b3d9dc),** in one run with real processes. Its leader admitted an away disk, and it then ran on that disk. Its command got leases after a rotation among mixed servers, one before `upgrade finalize`, and one after, and was served after a restore.
- **By reading only:** detours keep a proxy's name, a multicast header gets no stronger key, `is_read` covers only reads, fetches change nothing, and a gateway keeps a pool for each whole key, so a reading half borrows no connection.

## The tests that were replaced

| test | as strict? |
|---|---|
| Five `Rotation.…Proxy…` | Yes. The same credential under the new key is their control, so only the retirement can stop the thief. |
| `Connections.AClientWhoseIdIsHalfTheSame…` | Yes. Only the key's source changed. |
| `Disks.CopiesAtOtherAddressesCountForNothing` | Yes for the new promise, and it adds a whole set and the markers. The copies no longer run beside their originals, which `pod_life.py clones` does, in a network of names that keeps them apart. |
| `Disks.AWholeClusterCanChange…` | Yes. It adds `move-in` of running replicas, and a restart. |
| `LeaseCommands.ALeaseIsAdopted…` | Yes. It still checks the token, and adds a refusal. |
| `Streams.APageIsOfOneMomentThoughItsPull…` | Yes. It has the same assertions. |
| `HolderCopy.IsExact…` | Stricter. |
| `tests/package/story`, `pods.py` | Yes. Only their set-up changed. |

## A second reading

Another reader, who wrote neither the features nor the fixes, read the three fixes and found no counterexample.
A proxy's requests reach the log or the read path only through `ReadPath::submit`, whose `Confinement` comes from the sender's name, also on a detour. It refuses call 0 too, whose answer would go to every frontend as a notice.
A fetch is answered to its sender, so it needs no such rule. A sequencer now looks for a key with roles at every turn, and nothing ends the confinement.
The first start's Secret protects only once the operator has deleted it; until then, on the keys' first day, a wipe is as dangerous as before.
That reader stole no key. The trials `proxies_with_role_keys` and `moved_replicas` show that honest proxies and moved disks [keep the promises](../promise-check.md#role-keys-moved-disks-and-backlogs).
