// What must be true of each name's story, and what can be measured from it.
#pragma once

#include "bench/check/checker.h"
#include "bench/check/progress_clock.h"
#include "bench/check/story.h"

namespace tidelock::bench {

// No more clients believe at once than each of their limits allows.
void check_validities(const Story& story, Findings& findings);

// No lease is found ended while it is certainly held, or alive once it has certainly ended.
void check_lifetimes(const Story& story, Findings& findings);

// No lease is seen held long after the latest deadline that it can have had.
void check_expiry(const Story& story, const ProgressClock& progress, Findings& findings);

// Gets and refusals show what must, and only what can, have been there.
void check_sightings(const Story& story, Findings& findings);

// Nobody passes a waiter whose lease it would exclude.
void check_wait_queue(const Story& story, Findings& findings);

// No client gets a second lease on the name, or waits for it twice.
void check_reentry(const Story& story, Findings& findings);

void count_lost_leases(const Story& story, const ProgressClock& progress, Findings& findings);
void measure_successions(const Story& story, Findings& findings);

}  // namespace tidelock::bench
