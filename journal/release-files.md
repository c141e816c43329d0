# The files of a release

At 9f0c80d8 only the Debian package and the wheel could leave the checkout, and the package needs Debian 12's own Boost, Abseil, fmt and toml++. `make release` now also makes a jar, and a program for other distributions.

| option for that program | runs on | why not |
|---|---|---|
| Link everything statically | any Linux | Not built. Debian has no archive of fmt, spdlog or toml++, so it would be a second build of every file, which CI never runs. A static glibc also cannot safely load the fast cipher or a machine's own modules for host names. |
| Ship glibc and its loader too | any Linux | Not built. The loader's path must be absolute, and the servers start each other through `/proc/self/exe`, which would then be the loader. |
| Ship GCC's runtime too | glibc 2.36 | Debian 12's `libstdc++` needs glibc 2.36, while the program needs 2.35. Shipping it would have lost Ubuntu 22.04 and gained nothing. |
| **Ship the other libraries, and set an RPATH** | glibc 2.35 with GCC 12's runtime | Chosen. It is the very program that the tests ran. |

Two symbols keep it from RHEL 9: `epoll_pwait2` (glibc 2.35) and `std::condition_variable::wait` (GLIBCXX 3.4.30). The archive ran the tutorial's lease commands in a minimal Debian 13 that had none of our libraries. No distribution outside Debian was tried.
The Dockerfile's build commands ran by hand in a minimal Debian 12, so `tools/packages.txt` is complete for the package and the archive. No container engine was at hand.

The units for backups and the audit trail have no `.d` folder, unlike the servers'. An operator of 0.4.0 may have a `tidelock-backup.service` of their own. That file hides ours, but our drop-in, with its `Restart=always`, would have applied to it.

## What operators asked for and did not get

A report is one datagram of 1,388 bytes. The largest report of a sequencer measured 1,388, and that of a replica 1,324.

| wish | result |
|---|---|
| A histogram of syncs | Built, with five buckets, which is what fits. The twenty of the calls' histogram would take about 150 bytes. |
| Counts by operation; the busiest names | Not built. Frontends see those, and a sequencer's report has no byte left. They need a second kind of report. |
| Metrics of the gateway | Not built. A gateway has no key with which to check a pass, and the monitor does not know the gateways. |
| A gateway's flood blamed on its caller | Not built. Frontends count by source address, which is the gateway's. The runbook says to go by the principal there. |
