# Exit codes that lied

**Found by:** the review of deb9149, and later readers of its fixes.

| how it showed | cause | fix |
|---|---|---|
| With its output on a full disk, `acquire` exited 0 and the handle was lost. `watch` skipped 121 of 210 changes, and went on. | Nothing looked at the result of `fflush`. | All output goes through `write_output`. After a failure it writes no more, and 0 becomes 4. Other codes stay. |
| With stderr on a full disk, a refusal died of SIGABRT. | `fmt::print` throws. | A warning that cannot be written is dropped. |
| `redeem` exited 3, "nothing was done", with the ticket spent. | A grant that came too late was reported as for `acquire`. | It exits 4. |
| `revoke --waiters` could exit 3 with part of a long line cleared. | It reported the failure of its last write alone. | It exits 4. |
| `resign` could exit 1, 2 or 3 after it had revoked. | It revoked again each minute, and reported that call's failure. | It revokes once. |
| `--timeout inf` overflowed the deadline of an operator's command. | Only the library checked its timeouts. | Over a hundred years is refused, but for waits and quotas. |

A stream that is closed (`>&-`) counts as `/dev/null`: nobody wanted it, and no socket may take its descriptor.

**Tests.** `operators/exit_codes_test.py`, `ClearingAQueue.*` and `Arguments.ADurationCannot…`.
