# Key files that a rotation should have left alone

**How it showed.** Root rotated a key in place. The new file was root's, so the runner could not read it, and lost its lease when the grace ended.
And `rotate-principal ops client.key`, a slip, exited 0: the running clients of `default` lost their leases, and got the rights of `ops`.

**Cause.** A key file is replaced by renaming a new one, which belonged to whoever ran the command. The only check was that the old file held some principal's key.

**Fix.** The new file gets the old one's owner. That is refused in a folder where anyone could have planted the file, or a thief could be handed the next key. The old file must hold
a key of the same principal: the same id, no older than that principal, and from this cluster's key. The last cannot be checked for a key from a retired cluster key, or in a restored cluster.
If the principal has changed and the file then cannot be written, the command exits 4 and says how to get the key.

**Tests.** `KeyFiles.*`. Two of them need root.

**Cost.** `rotate-principal` lists the principals first. The file of a principal that was revoked must be deleted before another can take its place.

**Still open.** A principal's key file does not name its cluster. So one from before a retirement or a restore can be judged only by its credential, and every cluster's first `client.key`
has the same. Refusing all such files would refuse the ordinary step after a restore. A fix needs a new format of key file, in three libraries, and was not tried. The overwritten key can be had again
from its own cluster, with `write-principal-key`. Expected to fail: `KeyFiles.AnotherClustersIsNotReplacedAfterARetirement`.
