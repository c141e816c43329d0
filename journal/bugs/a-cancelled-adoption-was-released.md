# A cancelled adoption, redemption or transfer was released

**Found by:** a review of the design, as a sibling of an adoption that met an outage.

**How it showed.** A program cancelled `adopt` while a request was out. Its own client released the lease, a waiting rival got the name, and the program's retry was told `gone` (O1).
A redemption and a transfer did the same, also after `unknown`, and so did a grant that came too late.

**Cause.** Clients gave back whatever no caller had taken. That suits an acquire, which can be asked for again. These three writes spend their handle.

**Fix.** A client keeps such a write and its result (`Unclaimed`, in C++, Go and Java). A retry that is told `gone` takes it over, and believes from the first write's send.
If the first write is still unresolved, that answer waits for it. Java keeps the idempotency key instead. Only one retry gets the result, so two adopters never both succeed (O7).
A C program that has seen the result of a redemption or a transfer, and frees the call without taking it, still releases it.

**Rejected.** Only leaving out the release: the retry is still told `gone`, and the rival gets in one TTL later.
Deriving the new secret from the old handle, so that any process could go on: a retry and a second adopter would then send the same bytes, and one must get the lease while the other must not.
For that reason the retry of a command, which is a new process, cannot go on.

**What the first fix got wrong,** as an independent test of it found:
- Java compared a resumed grant with the tokens that it had at the retry, and so called it stale and refused every later grant. It now keeps the first call's floor.
- Java replayed an adoption from its first idempotency key, which the cluster forgets after five minutes. It now goes on from the latest step.
- A retry that came before the cancelled caller had unwound was told `gone`. In Go, Java and asyncio, a client's calls that spend one handle now take turns.
- C++ fetched each held-back `gone` again, one in a round trip, so quick retries piled up for good. It now keeps that answer.

**Tests.** `RetryTest`, `TestARetryGoesOn…`, `test_a_retry_goes_on…`, `SpentHandles.*`, and the situations `adopt`, `succeed`, `redeem` and `transfer` in `tests/clients/steps`.

**Cost.** If the program neither retries nor releases the spent handle, the name is idle until its TTL ends, as after an adopter's death. D12 now says so. A client keeps up to 16,384 such results.

## No design keeps D14b, N18 and O1

Take two runs. In both, a rival waits, an adoption takes effect, and the program frees the call, or its grant comes too late. In the first run the program then does nothing. In the second it calls again, half a TTL later.
Until that moment the client and the service see the same in both. D14b and N18 want the name released in the first, and P8a then gives it to the rival. O1 wants the rival kept out in the second.

A cancel that puts back what was there before does not escape this:

- The name stays taken until the earlier deadline, so it is still not released (N18). For an adoption that follows its hand-off promptly, the two deadlines are almost the same.
- If the earlier deadline has passed, putting it back is a release, and the rival gets in ahead of the retry (O1).
- A transfer, or an adoption with no hand-off, has already ended the old token, and watchers and `validate` have said so. That token cannot be current again.

We keep O1, since a rival in the middle of a succession costs a job, and an idle name costs one TTL. `Leftovers.WhatAnUnknownAdoptionWon…` is expected to fail.

### A grant that comes too late

This case differs from a freed call, since the program is still there to be told. tidelock.h and result.h say of `too_late` that the client is releasing the grant.

**That code keeps its promise.** C++, C, Python, Go and the command report it only if the call spent no handle, and such a grant is released. A late adoption or redemption ends as `unknown`, whose text says that the lease is kept.
With real processes, and answers lost for 3.5 s, Python's `acquire` and `acquire_all` ended as `too_late`, and its `adopt` and `redeem` as `unknown`. Java says `too_late` with `outcomeUnknown()`, and promises no release.

**N18 is still broken for a late adoption.** The client first renews the late grant, and one of three things follows:

- The renewal is answered in time. The call succeeds.
- The lease is gone. Nothing is left to release.
- The renewals are late or unanswered, so the lease may live on, as it does through an outage.

Only the third is a choice. The client could release the lease and say `too_late`, so that the program does not retry. But the adopter is alive and its adoption has taken effect, so the waiting rival would get in, against O1; O7 allows that only for a dead adopter.
It could renew until an answer comes in time. But on a path that is slower than the TTL, the call would never end, and nobody could ever use the name.
So it keeps the lease and says `unknown`, and from then on the two runs above apply.
