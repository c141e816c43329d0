# `run` builds its container after the grant, apart from the wrapper's process group

**Problem.** Three faults of 2b3d9dc had one cause: `run` made the command's mounts before it waited for the lease, and shared its process group with the command.

| test in `tests/faults` | at 2b3d9dc | now |
|---|---|---|
| `run_keeps.py mounts` | The command missed a volume that was mounted during the wait. | It sees the volume. |
| `run_keeps.py signals` | A signal for the wrapper's group arrived twice. | It arrives once. |
| `run_last_unmount.py no-idle` | The command took 44 steps in the next holder's lease. | It takes none. |

[Earlier fixes](bugs/what-run-changed.md) of single cases were undone.

**The rule.** Only the reaper exists during the wait. After the grant it copies the mounts, makes a PID namespace, and forks the command. The wrapper and the command are never in one process group.

The reaper is still forked first. The wrapper has threads by the time of the grant, and a machine that forbids namespaces should say so before a long wait. A refusal of `ptrace`, or of a new `/proc`, now shows only after the grant.

## Who unmounts

The last process in a mount namespace unmounts it as it dies, and the kernel empties a PID namespace only after that. A stalled volume can therefore delay the kill.

| option | result |
|---|---|
| An idle child stays in the reaper's mounts (2b3d9dc). | Once it is killed, the reaper is last. |
| The wrapper holds the mount namespace open. | Not built. It worked when a test script held the namespace, so it was our first plan. But the fuse kills the wrapper, whose files close before the reaper is killed. |
| The idle child is the init of a second PID namespace, inside the reaper's. | Chosen. The two share their mounts, so only one can be last, and the death of either kills the command. |

The command's parent is now outside its namespace, so `getppid()` gives 0, as under `docker exec`.

## Which process group

A signal does not say whether it went to a process or to its group. The reaper stays in the wrapper's group as a witness: if it has had the signal too, it signals the command's group, and otherwise the command alone.
A wrong guess widens a signal, and never loses one. The table has the SIGTERMs that the command and its child get, without a terminal. The first two rows are tested.

| sent to | 2b3d9dc | always forward to the group (not built) | with the witness |
|---|---|---|---|
| the wrapper | 1, 0 | 1, **1**, so a reload signal kills workers | 1, 0 |
| the group | **2**, 1 | 1, 1 | 1, 1 |
| the wrapper and the reaper, by name | 1, 0 | 1, 1 | 1, 0 or 1 |
| each process, as by systemd | **2**, 1 | **2**, **2** | **2**, 1 or **2** |

So a systemd unit still needs `KillMode=mixed`.

A terminal has one foreground group. If the command's new group took it, a pager in the same pipeline could not read keys, and Ctrl-C would miss the calling script. Handing it over on SIGTTIN fails for programs that
ignore that signal, or that ask whether they are in the foreground. We built neither. On a terminal the command keeps the shell's group, and the wrapper leaves. A relay process stays behind, to stop and continue the wrapper,
for which the shell waits. A session leader cannot leave its group, so it gives the command a new one, with the terminal.

`tests/operators/run_signals_test.py` drives an interactive bash through all of this. Its first version typed `fg` as soon as bash said "Stopped", and the traced command, which had yet to stop, read that line.
Any job of several processes has that race.

## Costs

- Without a terminal, SIGSTOP for the wrapper's group no longer pauses the command. The fuse still kills it in time.
- On a terminal, a command that leads a group of its own gets a signal twice if both the wrapper and the reaper are sent it.
- A wrapper that leads its session takes the terminal from its earlier children, such as a process substitution.
  It could keep the command in its own group, and drop each signal that the reaper has had too. But a signal that is sent to both by name would then be lost, so that was not built.
