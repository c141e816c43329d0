# asyncio told a transfer's retry that the lease was gone

**Found by:** an independent test of retries.

**How it showed.** A program cancelled the task of a `lease.transfer()`, and called it again before that task had run. The retry was told `gone`, and nobody had the ticket (D12).

**Cause.** A cancelled call leaves its result to a retry only once its task runs. The client's calls that spend a handle took turns for that reason, but the lease object's `transfer` did not.

**Fix.** It takes the same turn.

**Test.** `test_a_retry_goes_on_from_a_transfer…`. On a real cluster, 16 tasks also cancelled and retried transfers, redemptions and adoptions up to 9,999 times in a row.
Before the fix, 65 of 2,164 rounds ended as `gone`, all in `transfer`. Afterwards none of 2,086 did. An earlier run of that kind had seen 20 `gone`. Its script is lost, so this is only its likely cause.

**Cost.** None measured.
