# A Java watch kept its old key

**Found by:** an independent test of key rotation.

**How it showed.** `retire-cluster-key` refused for as long as a Java watch was open, though its key file had been replaced (D64).

**Cause.** A stream sends its key once, and the watch opened another stream only after a failure.

**Fix.** Before each event, a watch whose key has changed resumes on a new stream.

**Cost.** One request for each rotation. A watch on which nobody calls `next` still keeps its old stream.

**Test.** `RetryTest.aWatchResumesUnderAReplacedKey`.
