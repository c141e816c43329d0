# Replayed hellos

A welcome costs an X25519 operation, so each principal and each server thread has a rate of them. Replays were
dropped by a direct-mapped cache. Two overheard hellos that shared a place in it evicted each other for ever, and at
50,000 replays a second only 7 of 200 honest hellos were welcomed. The attacker needed no key.

| option | why not |
|---|---|
| a larger cache, or a keyed one | A hello never grew stale, so a large enough collection defeats any cache. Each is also new at every other thread. |
| a timestamp in the hello | Nothing else depends on a client's date, and a wrong date would keep it out. |
| a limit for each source address | Replays can claim an honest client's address, and thousands of honest clients share a host. |
| a cookie only under load | A second path that runs only during an attack, and hellos without a cookie still need a share of the rate. |

Every handshake now takes a cookie (`seal/hello_cookies.h`). The client's proof covers the cookie, so only a key
holder can make a fresh hello. Cookies expire, so the set of spent ones is exact and small. Each thread has its own
cookie secret, so threads share no clock and no state. The connection that results still works at every server.

The client authenticates a challenge, and answers one for each hello. Otherwise an attacker could have it sign fresh
hellos, or block its handshake with forged challenges.

The price is one more round trip for each connection. CPU time, from `tests/micro/seal_costs.cc` on a busy machine:
a welcome 61 us, a challenge 3.3 us, a spent cookie 1.7 us. A replay costs one of the last two, and none of any rate.

A connection's proof of its address still lasts until the cluster key is retired. To expire it, servers that share nothing
would have to agree on the date, or each would need its own handshake with each client.
