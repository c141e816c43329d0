# Java kept a replaced key until it was refused

**Who found it.** An independent test of the gateway, by reading.

**How it showed.** After `rotate-principal`, a Java client went on sending the old key. So a whole fleet met the end of the grace at once.

**Cause.** The client reread its key file only after a 401, on the thread of the refused request.

**Fix.** `CurrentKey` reads the file every quarter of a second on a thread of its own, as the other libraries do. A call that is refused waits for the next read, and retries if the key has changed.

**Cost.** One thread for each client. A wrong key is reported up to half a second later.

**Test.** `ClientTest.aClientMovesToANewKeyBeforeTheOldOneIsRefused`.
