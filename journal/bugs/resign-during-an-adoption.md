# `resign` said that nobody leads during an adoption

**Found by:** an independent test of the clients.

**How it showed.** The command exited 1 and revoked nothing, while the old leader was safe for 4.6 s more. The adopter then led (N28).

**Cause.** It used `observe`, which hides tickets. It also took a revocation that found no holder for a success.

**Fix.** It reads the name's exclusive holder, whether that is a lease or a ticket, revokes it, and waits for its end. If the revocation finds nobody, it reads again.

**Tests.** `test_resign_outwaits_a_leader…`.

**Cost.** A transfer's ticket looks like an adoption's, so `resign` revokes that too.
