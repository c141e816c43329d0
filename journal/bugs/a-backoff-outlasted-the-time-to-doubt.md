# With a short TTL, `run` did not ride out an outage of 40%

**Found by:** an independent test of holders.

**How it showed.** Packets were dropped for just under 40% of the TTL. That stopped 25 of 920 jobs with a TTL of 3 s, and 82 of 1,360 with 1 s.

**Cause.** Such an outage can end a sixtieth of the TTL before the doubt. By then the search tried one frontend every 200 ms.

**A fix that was undone.** The last tries follow the time that is left. With 1/16, 1/32 and 1/64 of the TTL to go until a doubt that somebody awaits, a searching connection sends its urgent calls to its likeliest frontends. The search keeps its own pace.
Renewing earlier by a whole backoff was rejected: at a TTL of 1 s it would more than double the renewals of a healthy fleet. Go has no `run`, and is unchanged.

That fix is in a42f4afd. With it, simulated fleets sent 2.3 to 4 times their calls during an outage, which is past the simulator's bound.

**Fix.** The search gets no further try. Its next one is brought forward to an eightieth of the TTL before a doubt that somebody awaits, and the one after keeps its time.

**Tests.** `ShortOutage.OfFortyPercentOfTheTtlCausesNoDoubtWheneverItBegins` and `ShortOutage.TriesBeforeDoubtsAddNoDatagramToASearch`.

**Cost.** After an early try, the gap to the next is up to two backoffs. After the worst outage the answer must come within an eightieth of the TTL, which is 12 ms at 1 s.
