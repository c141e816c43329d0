# An interrupted `acquire-all --hold` could exit 1 though a release had run

**Who found it.** An independent test of the commands under faults, at 3615f924.

**How it showed.** 200 commands were interrupted while they heard no answers. Up to 10 exited 1, which says that nothing was done, and each had released only its first name.

**Cause.** The command awaited each release before it began the next. The other leases were still kept, so one could lapse first.

**Fix.** The command begins all the releases, and then awaits them. That costs nothing.

**Test.** `test_an_interrupt_sends_every_release_though_none_is_answered`.
