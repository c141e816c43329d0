# Fuzzing

One campaign (`JOBS=6 tests/fuzz/campaign 660`), on the tree of about d9fbc41, with Clang 16 and the
address and undefined-behaviour sanitizers, on a busy machine. It found no crash, no sanitizer report
and no broken check.

| fuzzer | what it feeds | inputs |
|---|---|---|
| datagrams | changed copies of each kind of datagram, to every kind of receiver | 56,192,424 |
| messages | every decoder behind the seal | 19,158,562 |
| door | whatever a client with a key can put in a datagram | 18,502,415 |
| key_file | both kinds of key file | 8,329,328 |
| configuration | the TOML file | 2,227,664 |
| disk | journal and snapshot files, through recovery and one more write | 542,305 |
| snapshot | the lease machine's snapshot, and then requests | 129,095 |
| operations | sequences of up to several hundred requests from three principals | 85,378 |
| | | **105,167,171** |

The total flatters: nine tenths of it is the three cheapest targets. The last three are the deepest,
and the last two were still adding to their corpora when time ran out. They deserve hours.

No corpus is kept. Each fuzzer builds a genuine sample and lets the input damage it, which cannot go
stale when a format changes. Checksums would stop every damaged disk at the first look, so the disk
fuzzer links a checksum that always matches; nothing in the product knows of that.

Not covered: the inside of toml++ and OpenSSL, which are linked as Debian built them and so give the
fuzzer no guidance; the bench's own files; and *sequences* of hostile messages between servers, which
are trusted. The simulator covers honest ones in any order.
