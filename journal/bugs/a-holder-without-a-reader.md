# `acquire --hold` renewed for ever after its reader was killed

**How it showed.** A Java program held a lease through `acquire --hold`, and was killed. Ten TTLs later its child still renewed.

**Cause.** A healthy holder writes nothing, so it never found that its pipe was broken.

**Fix.** The child that writes the output also watches a pipe or a socket for its other end to close. The holder then exits 4, and a waiter leaves its line.
The holder does not release, since the reader's workers may rely on the last `safe_for_ms`.

Dying with the parent was not built. It would end `nohup tidelock campaign NAME &`, and the kernel sends that signal when the parent's *thread* exits, as a thread pool's do.

That fix gave a lease two workers, and [a later one](a-holder-behind-head.md) replaced it for holders.

**Test.** `test_a_holder_and_a_waiter_end_when_the_program_that_reads_them_is_killed`.
