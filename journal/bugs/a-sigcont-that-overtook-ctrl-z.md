# Ctrl-Z could leave the script around `run` stopped for ever

**Who found it.** A full run of the tests on a busy machine: `test_on_a_terminal` timed out once.

**How it showed.** A script leads its session, as under `ssh -t`, so no shell can continue it. After Ctrl-Z the job went on and ended, but the script stayed stopped.

**Cause.** `run`'s relay answers SIGTSTP with a SIGCONT for its process group. The kernel signals a group one member at a time, newest first.
So the relay could wake on another core, and its SIGCONT could reach the script before the SIGTSTP did. With 300 more processes in the group, 3615f924 hung in 6 of 6 runs.

**Fix.** The relay first makes a `setpgid` that changes nothing. That takes the kernel's lock on the list of tasks for writing, and so waits until the whole group has been signalled. It costs one system call for each Ctrl-Z.

**Test.** `test_ctrl_z_leaves_no_member_of_a_session_leaders_group_stopped`.
