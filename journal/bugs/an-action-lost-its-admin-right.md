# The trail cut an admin right off an action

**Found by:** an independent test of 3615f92.

**How it showed.** An `add-principal` with eight long prefixes and `--admin ""` was recorded with no `admin=` (H2).

**Cause.** A detail was cut at 600 bytes, and the largest policy takes about 1,000.

**Fix.** At cluster version 3 a detail has up to 900 bytes, which fit a datagram, and a longer one goes on in the next action.

**Cost.** One command can be two actions.

**Tests.** `RecordedActions.ShowAnAdminRight…`, `RecordedActions.HaveAllOfTheLargestPolicy`.
