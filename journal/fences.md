# A fence: the kernel stops a holder that cannot stop itself

**The problem.** The libraries can only ask work to stop. Of seven Python programs that no cancellation stopped (threads, a long call into C, callbacks, swallowed cancellations and the like), all worked on in the next holder's lease.
In Go, beside 300 computing goroutines on one core, contexts derived from a lease's outlived it in 9 runs of 10 ([why](bugs/busy-go.md)).

**The design.** A POSIX timer sends `SIGKILL` to the process, and each renewal moves it. In the prototype, it stopped all seven programs and all ten runs in time.
A renewal that is handled late can only make the kill early. [The guide](../docs/use.md#fences) has the rules.

| option | verdict |
|---|---|
| A watchdog thread or goroutine | It needs the scheduler that has failed, and stops with the process. |
| A check before each step, as Python's [gate](work-belongs-from-birth.md) | Go has no place for one: a derived context never asks its parent. |
| A fence by default | It killed six of seven programs that follow the guide, so one outage would restart a fleet. |
| Lowering it once the known tasks have ended | It still killed two of those programs, and missed four of the seven that need it. |
| Lowering it in C++'s destructor | An exception destroys a lease while other threads work on, so a destructor shows nothing. |
| An option of `acquire` | A refusal would have to give a grant back. A method also serves `redeem` and `acquire_all`. |

**The clock.** `safe_until` is on `CLOCK_MONOTONIC_RAW` plus the time suspended, and the kernel has no timer on that. The timer is on `CLOCK_BOOTTIME`, which NTP may slow by 10%, so it is set an eighth of the wait early,
and 20 ms more for the signal to reach every core. The setting is absolute and its base is read first, so a pause while setting it makes it earlier. The price is half of the time to wind down.
After a renewal for many TTLs, that eighth would come before the doubt, so the timer is set again and again until one TTL is left.

**Limits.** The kernel ignores the signal in process 1, so asking fails there. The timer kills no child, is removed by `exec`, and cannot recall a write that the kernel or the network already has. Tokens remain the complete remedy.
