# At `max_clients`, a restarted etcd front renewed no lease

**Found by:** an independent test, core-t5.

**How it showed.** Another principal had filled the table of clients. A front was restarted, or its standby took over, and all ten of its clients' leases expired while they were being kept alive (D19).

**Cause.** A front registers at its first write. At the limit only a client that shows a live handle is admitted, as a guest, and an anchor has no handle.

**Fix.** A renewal of anchors presents a handle that stands for its space. From cluster version 5 on, that admits a writer of the space as a guest, while the space has an anchor.
The client's library needed no change, since it shows the handles of whatever waits for its registration.

**Rejected.** To show one anchor's id. It proves no more, since any writer may renew any anchor, and a batch of 80 dead ones would cost 80 round trips. And a new request, which every frontend would have to learn.

**Wrong guess.** The first version named the space in the handle's secret. It passed its unit test, and failed on real processes, since a frontend hashes every secret.

**Cost.** Such a registration looks through all the spaces, of which there are at most 1,000. A front that is a guest can also write records, as every guest could. Below version 5 the bug remains.

**Tests.** `AnchorStory.AWriterThatComesToRenewOneIsAGuest…`, and `operators.full_front` on real processes.
