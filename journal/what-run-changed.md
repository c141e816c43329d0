# Three ways in which `run` changed its command

**Found by:** an independent tester of the clients.

Each breaks D61. The tests are the cases of `tests/faults/run_keeps.py`.

| case | how it showed | cause | fix |
|---|---|---|---|
| `mounts` | A volume was mounted during the wait. The command wrote under the mount point, and exited 0. | The mounts were copied before the wait, and a copy of private mounts gets no later ones. | They are copied as the command starts. |
| `files` | Root without `CAP_SYS_ADMIN` could not read other users' files. | It got an ordinary user's namespace, in which only its own ids are mapped. | The wrapper maps every id, and the command gets only the wrapper's capabilities. |
| `no-setuid` | The same for a process that may override permissions, but may not map ids. | The same. | `run` refuses, and names `--no-namespace`. |

**Cost.** That refusal stops a command that needed no such file, too. A command starts after one copy of the mounts.

## Still open

A signal that is sent to the whole process group, or to a whole systemd unit, reaches the command twice: directly, and through the wrapper (`signals`). These were only reasoned about:

- A signal does not say whether it went to a group, unless it came from the keyboard.
- The reaper is in the group, so its own copy could tell. But `pkill tidelock` reaches both too, and then the command would get no signal at all, which is worse.
- In a group of its own, the command would lose the terminal, and systemd would still signal both.
