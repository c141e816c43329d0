# Visitors that crashed the monitor, or shut out its health checks

**How it showed.** Sixteen visitors that sent a byte a second kept `/healthz` from answering, and 140 idle ones delayed it by 15 s. A thousand used up the
descriptors. A rotation of the cluster key then aborted the monitor, and under `tidelock up` the whole cluster.

**Cause.** The HTTP library accepts without bound, and gives each connection one of its threads for as long as the visitor likes. The thread that looks at the cluster caught no error.

**Fix.** A bound on connections alone stops the crash, but then the crowd holds every place. So nothing waits for a visitor now. One thread polls all connections, TLS handshakes included, and a worker gets
only a whole request and writes to memory. There are at most 256 connections, and a newcomer displaces the oldest of the host that has the most. A look that fails is
logged and tried again, and so is a configuration that could not be read.

**Tests.** `tests/operators/visitors_test.py`.

**Cost.** TLS handshakes share one thread. A flood from the very address of a health check can still displace that check, if it opens 256 connections before the check is answered.
