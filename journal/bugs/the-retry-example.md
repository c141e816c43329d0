# The manual's curl examples failed when they were needed

**Found by:** an independent test of what users of other lock services have met.

**How it showed.** After a retry, the example printed two answers, so its handle was lost. It did not retry a refused connection. Its `call` also failed with a key file that had CRLF or a byte order mark.

**Cause.** `curl --retry` prints each attempt's body, and retries only some errors. `cat` passes every byte into the header.

**Fix.** The example has `--retry-all-errors` and `-o`, and a TTL that outlasts its retries. `call` keeps only the printable characters of the key file.

**Test.** `test_the_manuals_example_prints_one_grant…` in `retries_test.py`.

**Cost.** None.
