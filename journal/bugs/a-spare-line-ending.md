# A spare line ending drew an answer that nobody had asked for

**Found by:** an independent test of what users of other lock services have met.

**How it showed.** A CRLF after the body of a `POST` drew a second answer, 400 `not_executed`, which the caller could take for the answer to its next request.

**Cause.** Beast takes an empty line for a malformed request line. RFC 9112 asks servers to ignore it.

**Fix.** `RequestReader` skips line endings before a request. They count towards the limit on its head, and do not start its 5 s.

**Test.** `test_a_spare_line_ending…` in `refusals_test.py`, and `fuzz.http`.

**Cost.** None.
