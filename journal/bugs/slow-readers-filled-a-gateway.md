# Slow readers took a gateway past 2 GiB

**Found by:** an independent test of 9f0c80d8 (access-7).

**How it showed.** Five records held 64 KiB of bytes that JSON escapes. One principal listed them on about 1,250 connections, and read slowly. The gateway refused nothing, and had 2.3 GiB when the test stopped, in 2 of 2 runs (X164). With prompt readers it had 38 MiB.

**Cause,** from reading the code. `kEnoughListedBytes` counts a page's bytes before escaping, so a page becomes 1.9 MB. The gateway's `Budget` counts requests, and not the bytes of their answers.

## Still open

Unsent answers should count, in bytes, against their key's share. No fix has been tried, and no test shows it yet.
