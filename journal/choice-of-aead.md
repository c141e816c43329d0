# Which AEAD seals the datagrams

At the peak the sequencer opens and seals 500,000 small client datagrams a second under 30,400 keys,
and the servers exchange about 100,000 full ones under a handful. The usual advice for many keys is
ChaCha20-Poly1305, which has no key schedule. So that was the first guess, and it was wrong.

Nanoseconds to seal one message with a 32-byte header, cycling through 30,400 keys; best of three
runs of 200,000, on one core of an otherwise idle AMD EPYC with VAES; libsodium 1.0.18, OpenSSL 3.0:

| | 100 bytes | 1,388 bytes |
|---|---|---|
| libsodium ChaCha20-Poly1305 | 999 | 2,775 |
| libsodium XChaCha20-Poly1305 | 1,067 | 2,760 |
| libsodium AES-256-GCM (x86 only in this release) | 402 | 1,342 |
| OpenSSL ChaCha20-Poly1305, one context, new key each time | 948 | 1,788 |
| OpenSSL AES-256-GCM, a context for each key | 1,373 | 1,873 |
| **OpenSSL AES-256-GCM, one context, new key each time** | **502** | **835** |
| the same when the key does not change | 262 | 568 |

The second wrong guess was that keeping an expanded key for each connection would save time. Fetching
it from memory costs more than expanding it again. AES-128-GCM was no faster (489 and 1,366; the second figure
is probably noise).

OpenSSL's AES-256-GCM won: it is the fastest on full datagrams, close on small ones, works on every
processor, and with HMAC-SHA-256 and X25519 it is in Go's standard library, which a pure Go client
needs. A connection then costs 32 bytes of key.

The finished code, with 30,400 connections, table look-up and replay window included (one run, load
average 3 on 32 cores):

| | ns |
|---|---|
| open a client's 100 bytes; seal a reply | 711; 879 |
| open a connection's first datagram at a new sequencer | 1,444 |
| seal a full peer datagram; seal and open it | 595; 1,257 |
| drop random bytes; drop a forgery with a well-formed header | 2; 1,179 |
| answer a hello; set up a client | 39,900; 74,000 |
