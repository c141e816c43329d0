# A clock below zero

**How it showed.** A child that was forked into a time namespace found its parent's lease `safe()`, which breaks P6b.

**Cause.** The clock of beliefs is `CLOCK_MONOTONIC_RAW - CLOCK_MONOTONIC + CLOCK_BOOTTIME`. Where the boot time starts at zero, it is
negative for as long as the raw clock lags the slewed one: 52 s, after a month at 20 ppm. C++ and Go used zero for "long ago".
In Go a failed renewal of a late grant would have prolonged its belief, and no call was sent before the clock reached zero.
In C++ keepalives waited until then. Python uses infinities, and was right.

**Fix.** "Long ago" is a time far below any reading of the clock.

**Tests.** `Api.AForkedChildNeitherBelievesNorReleasesNorHangs`, `Client.ItKeepsItsIdentityThoughItsClockIsBelowZero`, and Go's `TestAClockBelowZeroChangesNothing`.
