# A forked child hung in its own new client

**How it showed.** A program made a client and at once forked workers, each of which made a new client, as the documents say. In C++, 14 of 660 programs had a worker whose calls never ended (D13).
In Python with host names, 14 of 70 had one in which no name ever resolved (P5b).

**Found by:** an independent tester of the clients. The rerun after the first fix found the locks in glibc, and the new test found the imports of `cryptography`.

**Cause.** The child inherited a lock that one of the library's threads held: OpenSSL's, while a thread made its contexts; Python's import lock, for the codec of host names or a part of `cryptography`; or one of glibc's in `getaddrinfo`.

**Fix.** A fork waits until no thread of ours is in such a call (`base/fork_guard.h`, `_fork.py`). Python imports all of that with the library. Go cannot fork without `exec`.
Afterwards none of 1,600 programs in C++ had a stuck worker, and none of 400 in Python.

**Tests.** `ForkGuard.*` and `test_forks.py`.

**Cost.** A fork waits for a lookup's first 250 ms. A later fork goes ahead, so that a silent name server cannot stop it. So a lock could still be inherited from a lookup that is in glibc after that time, as on a starved machine; that was not seen.
