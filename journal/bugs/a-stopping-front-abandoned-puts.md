# A stopping front abandoned puts

**Found by:** an independent test of the etcd front (etcd-9).

**How it showed.** Thirty clean stops under light load failed 6 to 17 puts.

**Cause.** `Server::drain` saw an idle instant, served for 100 ms more, and returned. Its first GOAWAY waited for a sweep, and it never sent the final one, so a client could not know which streams had been taken.

**Fix.** A drain tells every connection at once. HTTP/2 gets a notice and a ping, then the final GOAWAY, and the server waits for the client to close. After its last pause the server begins no request, and finishes those that it has begun. The gateway has the same server.

**Test.** `TestAFrontThatStopsFailsNoPut`.

**Cost.** A stop takes up to 2 s longer if a gRPC client answers neither the ping nor the close.
