# A full heap ended a Java client for good

**Found by:** the tests of [Java's doubts](javas-silent-doubt.md).

**How it showed.** After an `OutOfMemoryError` had passed, every call of that `Client` timed out (N45).

**Cause.** The error ended the JDK's selector thread. In Java 17 and 25 its `HttpClient` then ignores requests, and reports nothing.

**Fix.** `Transport` finds that thread by its name, and builds a new `HttpClient` if it has died. A JDK that names it otherwise keeps the bug.

**Cost.** The client keeps the program's `HttpClient.Builder`, and may use it again.

**Test.** `DoubtTest.aClientWorksAgainAfterAFullHeap`.
