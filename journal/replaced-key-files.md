# Key files that a rotation should have left alone

**How it showed.** Root rotated a key in place. The new file was root's, so the runner could not read it, and lost its lease when the grace ended.
And `rotate-principal ops client.key`, a slip, exited 0: the running clients of `default` lost their leases, and got the rights of `ops`.

**Cause.** A key file is replaced by renaming a new one, which belonged to whoever ran the command. The only check was that the old file held some principal's key.

**Fix.** The new file gets the old one's owner. That is refused in a folder where anyone could have planted the file, or a thief could be handed the next key. The old file must hold
a key of the same principal: the same id, no older than that principal, and from this cluster's key. The last cannot be checked for a key from a retired cluster key, or in a restored cluster.
If the principal has changed and the file then cannot be written, the command exits 4 and says how to get the key.

**Tests.** `KeyFiles.*`. Two of them need root.

**Cost.** `rotate-principal` lists the principals first. The file of a principal that was revoked must be deleted before another can take its place.
