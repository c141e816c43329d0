# Role keys

A proxy faces every client and a monitor speaks HTTP, yet both held the cluster key. Whoever broke into either could vote, stamp and accept a loss.
Released clients' key files and handshakes had to stay, and a request could not cost more. The options that lost were reasoned about, and not built.

## What a proxy needs

It must derive any principal's secret and any connection's key, or a failover would need a handshake. Release 0.2.0 derives both straight from the cluster key.

| option | why not |
|---|---|
| Proxies keep the old key, and servers get a second one | The key file has no other secret that rotates, so it needs a rotation too, and a new layout. The proxy could still make the operator's client key. |
| A proxy asks a sequencer for each principal's secret | It needs no rotation. But it adds a message, a cache that forged hellos can churn, and two kinds of connection key during an upgrade. The thief gains the same. |
| The sequencer checks a proof on each call | Only this would confine a thief to the clients that chose it. It puts cryptography for each request on the one thread that cannot be multiplied. |
| A key for each proxy | A thief could not pose as a sequencer to other proxies, but could still pose as any principal, and as the service to clients. It costs up to 64 files for each step of a rotation. |
| **New cluster keys are used in parts** | Chosen. It adds no message. An upgraded cluster needs one rotation, which it needs anyway, since its proxies have had the old key. |

The last word of the secret marks a key that has parts, so the file's layout is unchanged. Its label says format 4, so that release 0.2.0 refuses it and derives no wrong key.

## What the seal alone left open

- A `Forward` names its callers, so a proxy could write as the operator. The sequencer now refuses that, with one comparison in the loop that already checks each request. Operators therefore call the sequencers directly. Frontends list the principals as the operator, so such reads still pass.
- Any peer's header could say that the older key was retired, and any holder could make the proof of a retirement. A role key's word no longer counts, and its file has only a hash of the proof.
- Any peer could announce a list of members, to servers and to commands. A proxy's is now dropped.

## What a monitor needs

It checks passes and searches in the viewer's name, both of which took the principal's secret. Asking a server about each pass would let strangers make the servers work.
A read-only principal for the monitor would move the check of a viewer's rights out of the cluster. So a principal's secret has two halves, and the monitor can derive one.
That half signs passes, and opens connections that a frontend lets only read. The lease machine is unchanged.

The cost: release 0.2.0 signs a pass with the whole secret, so `tidelock pass` must be the new program's once a key has halves.

## Which file

A process takes `cluster.key` if it can read it, and keeps only its role's part. Preferring the role's file would protect nothing there, and
a rotation that replaced only `cluster.key` on that machine would leave its monitor behind. So the same systemd units serve upgraded and new clusters.
