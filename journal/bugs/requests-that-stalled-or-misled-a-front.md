# Requests that stalled or misled a front

**Found by:** independent tests of the etcd front (access-3, access-4, public-6, etcd-10).

| how it showed | cause | fix | test |
|---|---|---|---|
| 27,000 nested ranges over 100,000 keys stopped a front for over 90 s. | Operations were bounded along one path, and rows not at all. | A transaction may look at 8 million keys, twice what the largest space has. One that writes is tried before its commit, if its ranges could reach that. | `TestATransactionThatWouldReadTooMuchIsRefusedWhole` |
| 95,000 nested JSON arrays stopped an event loop for over 100 s. | protobuf's parser takes time in depth times size. | The first parse refuses more than 200 levels. | `TestJSONThatIsTooDeepOrRoundedIsRefused` |
| Watches from Lua skipped or repeated changes. | `cjson` keeps 14 digits, and a revision has 15. | A number of 10^14 or more with an exponent or a fraction is refused. A TTL of `6.0e1` still works. | the same |
| 120 compared keys of 600 bytes were "too large". | Guards count towards a commit's 68 KiB. | If they do not fit, neighbours are joined into ranges. | `TestManyLongKeysCanBeCompared` |
| A JSON watcher that read nothing for 5 s was disconnected. | The server's write timeout, and the kernel's after 8 s. | Neither applies to a front's JSON streams. | `TestAJSONWatcherMayStopReading` |

**Cost.** A transaction at the limit still holds the core for a moment: `/health` was silent for 2 s on an overloaded machine. A JSON stream whose client's host vanishes with data unsent stays until TCP gives up, and a stop waits for one that is not being read.

## Still open

Neither was attempted, for lack of time.

- **Keep-alives wait behind reads** (public-3, design-4). The core has one queue, and a barrier runs all its reads in one go. The budget above bounds one request, and not their sum. Renewals need a thread of their own.
- **Memory is counted late, or not at all** (etcd-7, access-6). An answer is charged once it has been built, and neither a stream's unsent answers nor unfinished messages are in the total. One budget should count every buffer before it is built.
