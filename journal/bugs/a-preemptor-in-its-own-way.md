# `preempt` was busy because of its caller's cancelled wait

**Who found it.** An independent test of the clients, at 3615f924.

**How it showed.** A scheduler cancelled a wait, and at once preempted the holder. Six of 20 such calls failed as busy.

**Cause.** The service refuses a preemptor that has a place in the line, and the preemption overtook that place's release.

**Fix.** The C++ and Go clients count the places that they are giving up, and a preemption waits for those in its line.

**Cost.** Such a preemption begins a round trip later.

**Tests.** `Successors.APreemptorOutwaitsItsClientsCancelledWait`. Go's test of that name passed without the fix too, in the one run that we made.
