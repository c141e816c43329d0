# `accept-loss` could offer to go ahead beside a live server

**Found by** a review of changed tests: one test tolerated an offer before the refusal that it expected (D38, D76).

**Cause,** by reading. The command refuses if a replica hears a server that is named as destroyed. A replica that has just started has heard nobody yet.

**Fix.** Before it offers a code, the command waits a second and calls the roll again.

**Cost.** With `--destroyed`, the offer takes a second longer, and one more survey.

**Test.** `AcceptLoss.IsRefusedIfTheReplicasHearASequencer…` now fails on any offer. It passed 15 times of 15 before the fix too, so the window is short.
`AcceptLoss.IsRefusedThoughTheReplicasHearThatSequencerOnlyAfter…` holds the window open: it mutes the sequencer until the first roll call has been answered. It fails without the fix.
