# Two long actions stopped the recording of actions

**Found by:** an independent test of gangs at cluster version 3. 3615f92 has it too.

**How it showed.** After two `add-principal`s of 12 prefixes each, `tidelock audit` recorded no further action, and marked no gap (H2, N88).

**Cause.** The recorder reads its last action again, to see that the history is the same. The next one did not fit in that page, so it never came.

**Fix.** If a page has only the known action and says that there are more, the recorder asks for the next page.

**Test.** `LongActions.AreEachRecordedOnce`.

**Cost.** One more read for each such pair.
