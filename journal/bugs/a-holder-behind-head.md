# A script that read only the first line of `acquire --hold` worked beside the next holder

**Who found it.** An independent test of upgrades, at 3615f924.

**How it showed.** Two scripts ran `read line < <(tidelock acquire printer --hold)`, worked for 8 s, and killed the command. They worked at once for over 4 s. With 0.2.0's command they did not.

**Cause.** [An earlier fix](a-holder-without-a-reader.md) took a closed pipe for the death of the lease's user. The command exited a second later, and the lease expired under the script.

**Fix.** The command gives up only when nobody is left to rely on the lease: the output has no reader, and the program that started the command has exited.
A line that finds the pipe closed after the grant is dropped. The timer that waited a second for a signal is gone. A waiter still leaves the line when its reader goes, since nobody could learn of its grant.

The parent process is not always that program, so `find_starters` walks up through `/proc`:

| ancestor | how it is known | what it means |
|---|---|---|
| a wrapper, such as `timeout` | It has our standard output. | It only waits for us, so it is not watched. |
| a subshell | It has forked and run no program. | It may work itself, or pass the grant up, so it and its parent are both watched. |
| a subshell that has become a filter | It is no shell, and its input is our pipe, or it names a `/dev/fd/` file. | The same. |

The first version lacked the last row, and its test failed: in `$(head -1 < <(tidelock ...))`, bash makes `head` our parent.
Watching every ancestor in the process group was rejected. A killed program under a restart loop would then keep its lease for ever.

**What no fix can close.** A separate program starts the holder, reads the grant, and exits. If it crashed, the lease must pass on. If it was a launcher whose caller works on, the lease must stay.
The command sees the same closed pipe and the same dead parent, and only a parent can learn an exit status. It takes the launcher for dead, so a launcher must send the output to a file.

**Cost.** A killed worker that was forked without `exec` keeps its holder until the forking program has exited too. That worker looks like a subshell, and a late handover is the lesser harm.
So does a program outside the command's PID namespace, which cannot be watched.
An independent test of this fix found three more shapes in which a killed worker's lease now stays, as it did in 0.2.0:

| shape | why |
|---|---|
| `tidelock ... --hold \| worker` | It is the twin of `sh -c 'tidelock ... --hold \| head -1'`, whose caller works on. |
| `worker < <(tidelock ...)` | It is the twin of `$(head -1 < <(tidelock ...))`. |
| `< <(tidelock ... &)` | The subshell exits before the command looks, so process 1 is taken for the program. [A later fix](a-holder-outlived-its-program.md) closed this one. |

**Tests.** In `holders_test.py`: `test_a_script_that_reads_only_the_first_line_keeps_its_lease`, `test_a_holder_with_no_reader_outlives_its_next_line` and `test_a_holder_releases_though_its_reader_closes_before_it_interrupts`.
The test of a killed reader asserted the bug, since it killed only a `cat`. It now kills the script that started the command, behind a subshell and `timeout`, with the same checks.
Its first form is back as `test_a_waiter_ends_when_its_reader_is_killed`, and as `test_a_holder_ends_when_its_reader_is_killed`, which is expected to fail.
