# One request with no key aborted the gateway

**Found by:** an independent test of the gateway, after a reader of the design predicted it.

**How it showed.** A chunked `acquire-gang` that ended with a trailer of 70,000 bytes killed the gateway with SIGABRT (G7). A trailer could also supply `Authorization` or `Idempotency-Key`.

**Cause.** Beast's limit on headers does not cover trailers, and its list of fields throws at 64 KiB. Nothing on the server's threads caught an exception.

**Fix.** `RequestReader` keeps the head's fields itself, drops trailers, and bounds trailers and chunk extensions as it does the head.
`Exchange::contain` runs the parser, the handler and the gateway's later callbacks, so an exception ends one connection, with a 500. A catch around the whole event loop would not do: it would leave the loop's timers unset.

**Test.** `test_a_long_trailer…` and `test_trailers_supply_no_headers` in `refusals_test.py`; `HttpServer.AnExceptionEndsOnlyItsOwnConnection`; and `fuzz.http`, which sends whole connections to a gateway and a monitor in front of a real cluster.
The fuzzer's first version spread its sizes over all powers of two, and missed this abort in 3,000 inputs. Aimed at the limits, and with its two checks of the answers switched off, it aborts 3615f92 after 164, 381 and 940 inputs. It does not cover TLS.

**Cost.** The fuzzers' build now includes the `tidelock` program.
