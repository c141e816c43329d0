# A lossy proxy kept its clients

**Found by:** the review of deb9149.

**How it showed.** One proxy of three lost 70% of its datagrams to and from the sequencers. Up to 119 of 300 beliefs lapsed, and up to 60 leases expired. A dead link cost none.

**Cause.** One heartbeat in 300 ms keeps a frontend in service, and the time that it waited for lost replies was taken out of its round trip. So the link looked fast.

**Fix.** That wait counts as distance, and a distant frontend is not listed.

**Tests.** `LossyProxy.*`. The second shows that a proxy with 1% loss keeps its clients.
