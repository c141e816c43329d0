# A volume that is mounted under a running replica

## The problem

A replica locked its data directory once, and then opened each file by path. If it had started on an empty mount
point, and the volume arrived later, those opens landed on the volume, whose files have the same names.

- After a power cut, a replica that was filling its spare segments with zeros zeroed the volume's newest segments. They
  then looked like spares, so recovery saw no damage. About 7,000 saved grants vanished, and two clients held one name.
- In a rolling reboot with each volume 2 s late, the replicas went on writing to files that the mounts hid. After one
  crash of the processes all five disks were `lost`.

Our test of late mounts had missed both. It stopped the replicas before it "mounted", with a rename. A real mount does not wait.

## The options

The rejected ones were only reasoned about.

| | |
|---|---|
| Open files relative to the locked descriptor. | Chosen. It protects the volume at every instant, but alone it leaves a replica writing to hidden files for ever. |
| Exit when the path names another directory. | Chosen too. Alone it leaves a window between two checks, in which the volume can be overwritten. |
| Check the path after every journal write. | It adds a system call to each request's latency, and buys little: the writes before the mount are hidden all the same. |
| Wait for events on `/proc/self/mountinfo`, and use inotify. | Two mechanisms, and they miss a symbolic link or a parent directory that changes. One `stat` sees all of these. |
| Refuse to start on an empty directory. | An empty directory is how a lost disk is replaced. It would not help with a directory that is moved or unmounted. |

`storage::Directory` is now the only code that opens, renames or removes a data file, and the writers are given no path to open. A
changed path counts as a failed disk: `PosixDisk::finished` throws, within 100 ms, and a write at start-up throws at once, so that `init`
and `restore` do not report success for files that a mount has hidden.

The file that names a directory's home was also looked up and removed by path, so a late mount could have cost the volume its
home. Key files and backups are written under a draft name and then renamed or linked, which fails with an error if a mount
comes between. The marker is mapped once, through a descriptor.

## What remains

A replica on an empty mount point catches up and votes, like any replacement. When its volume arrives, the volume is an
old disk, and catches up in turn. That is one forgotten disk, of the two that P1 allows. If three or more replicas have
come to vote on their mount points and their volumes then arrive together, the group stops, and its newest data is under the mounts.

`tests/operators/mounts_test.py` makes real mounts, in a mount namespace of its own.
