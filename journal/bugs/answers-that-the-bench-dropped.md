# The bench dropped some answers unchecked

**Who found it.** An independent test under load, at 3615f924.

**How it showed.** The bench reported live leases as lost, each after a renewal with an `unknown` outcome in a healthy second. The client had got those answers.

**Cause.** `CallTable` indexes its rows when it closes their holes. The index's last bucket ended at the table's size of that moment, so a later row in that bucket was missed unless the ids after it had no gap.
A client's own ids have none. The recorder's did, since it left out the calls that it does not record. And it ignored any answer that it could not match.

**Fix.** The last bucket has no end. The recorder keeps a row for every call, and an answer that matches none stops the bench.

**Cost.** One row for each unrecorded call, in the bench alone.

**Tests.** `CallTable.FindsRowsThatAreAddedAfterItsHolesWereClosed…` and `Recorded.AnAnswerThatMatchesNoCallIsAnError`.
