# A caller with no key stalled a gateway

**Found by:** an independent test of 9f0c80d8 (access-1).

**How it showed.** A caller with no key sent bodies of 16 KiB to `/v1/commit-records`, on 600 or 1,000 connections. Each had 5,100 zeros and 2,048 empty objects, and took up to 10 ms to refuse, so 2 to 3 MB a second filled the gateway's one thread. A holder's lease of 3 s was `gone` within 10 s, in 4 of 4 runs (G7, D52). The same bodies at `/v1/put-record` delayed no renewal, at four times the rate.

**Cause,** from reading the code. The gateway parses a commit's body before it admits the key. `parse_body` takes quadratic time, and this path allows 2,048 objects.

## Still open

The key should be checked before any work that grows with the body, and parsing should take linear time. No fix has been tried, and no test shows it yet.
