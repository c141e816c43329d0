# A preemptor met its own cancelled place

**Found by:** the table in `tests/clients/steps`, on its first run.

**How it showed.** A Python or Go program cancelled `preempt` before the answer to its first request, and preempted again. The retry was refused, though the victim still held the name (O5).

**Cause.** The service refuses a preemptor that has a place. A client waited for the places that its cancelled acquires might have won, but not for those of its preemptions.

**Fix.** An abandoned preemptor counts as leaving the line from the moment that it is abandoned.

**Test.** The situation `preempt queued retry`.

**Cost.** The retry waits until the first request is resolved.
