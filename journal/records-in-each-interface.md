# Records in Go, C, Python and HTTP

**The problem.** A value has up to 64 KiB and a datagram about 1 KiB, so every call on records can be several requests. Each interface must hide that, and still say truly whether a write took effect.

## Choices

- **The rules are written twice.** C, Python and the gateway drive the C++ calls in `client/record_calls.h`. Go has its own, as it has for the rest of the protocol.
- **Only a commit's last request has the idempotency key.** Each HTTP attempt stages parts under a random upload id, and the key stands for the commit's bytes. Deriving the id from the key would save a retry's staging, but one attempt would then consume the parts of another that is still under way.
- **A keyed write that was only deferred is `unknown`.** The space's rate refused this attempt, and another with the same key can still run. The same holds when a part is refused.
- **An HTTP watch has one event for each commit.** A stream can break after any event, and resumes after a revision. With an event for each change, the rest of a commit would be lost.
- **An HTTP list has pages,** of 1,000 records or about 256 KiB, since its JSON is made on a thread that also serves renewals. The libraries give a whole list.
- **No missing field widens a write.** `deletes: [{}]`, and null for `if_revision`, `guards` or `end`, are refused. In Python a bare string is a prefix to read, but only one key to delete.
- **An absent record has revision 0** in Go and HTTP, which is what a compare-and-swap takes for "absent". So read, change and swap needs no special case.

## What each costs

One caller, on a default cluster on one machine with a load average of 55 on 32 cores. Each figure is the range of three runs' medians of 60 calls, in ms. HTTP goes through HAProxy and TLS.

| value | Go put | Python put | HTTP put | Go get | Python get | HTTP get |
|---|---|---|---|---|---|---|
| 100 bytes | 1.6 to 1.7 | 1.8 to 3.3 | 3.3 to 4.8 | 0.8 to 0.9 | 0.4 to 0.9 | 1.2 to 2.4 |
| 4 KiB | 5.7 to 6.1 | 3.4 to 5.0 | 5.7 to 8.7 | 1.5 to 1.9 | 1.4 to 1.5 | 2.3 to 3.1 |
| 64 KiB | 10.3 to 11.9 | 8.6 to 11.4 | 10.6 to 11.4 | 5.4 to 5.8 | 2.1 to 3.2 | 5.7 to 6.6 |

Go first gave each part and slice a goroutine. Beginning them all in one event of the client's loop took a get of 4 KiB from 2.5 to 2.9 ms down to the above, and one of 64 KiB from 7.1 to 7.7 ms.

**A wrong guess.** Go listed 10,000 records of 100 bytes in 0.6 s, and Python in 0.13 s. The goroutines were blamed, and the change above gained nothing there. Go's client had just spent its connection's burst on the puts.
Fresh, it took 0.2 s, and Python's fourth list in a row took 0.56 s. So the connection's rate bounds long lists, in every interface.

## Tests

`situations.txt` loses, cuts, cancels and retries a put, a delete and both steps of a staged put, for C++, Python, Go, the gateway and the command. `records_through_faults.py` compares the answers of Python and HTTP with two watches while servers die.
Once, three Go processes raced to swap one record of 3 KiB through that script's faults. They were told of 2,613 successes, and the record ended at version 2,613.
