# An idle client kept a stream's last 1,920 results

**Found by:** a review of streams, from reading.

**How it showed.** 260 clients that idled after a stream would fill the usual `--max-results`, and slow the principal's other clients (D19).

**Cause.** Only a later request acknowledges a result, and an idle client sent none.

**Fix.** A client that has had over 256 writes out refreshes its identity after 5 s of idleness, in C++ and in Go.

**Cost.** One more write after a stream.

**Tests.** `Leftovers.AClientThatIdles…`, and Go's `TestAClientThatIdlesAfterAStream…`.
