# The handle that Java saved for a successor could release a running holder's lease

**Who found it.** An independent test of the gateway.

**How it showed.** `tidelock release` took the text of `lease.handle()`. A rival got the name while the Java holder was safe for another 53 s.

**Cause.** `Lease.handle` returned the grant's `handle`, and not its `saved_handle`.

**Fix.** It returns the saved form. By their code, C++, C, Python, Go and `--hold --show-handle` already do.

**Cost.** A script that released such a handle must adopt the lease first.

**Test.** `ClientTest.theHandleThatIsGivenOutCannotRelease`.
