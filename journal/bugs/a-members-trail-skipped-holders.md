# A member's trail skipped holders of its gang

**What broke.** A scheduler redeemed the ticket of a gang of 16,384, and released it 20 ms later. `audit --at` showed that holder on the gang's lease, and nobody on its members, with `complete=true` (H3).

**The cause.** Members follow their gang at 4 µs each. One that has not followed when the gang passes on, or ends, skips the holders in between. A member that is dropped before it followed a transfer even ends at that transfer's date.

| option | verdict |
|---|---|
| The machine replays every holder on every member. | It has no bound: two requests cause 32,768 changes. [We had considered only this](members-lagged-behind-their-gang.md), and called the bug unfixable. |
| The query says `complete=false` around each transfer. | It is honest, but a skipped holder can have the gang for as long as it likes, if transfers keep coming. |
| The query splits a member's tenure at each change of the lease. | Our first draft. It missed the member whose end has the transfer's date, and it needed rules for ties within a millisecond. |
| **The query takes all of a member's holders from its gang's lease.** | Chosen. It changes no format, and mends the trails that 0.3.0 and 0.4.0 wrote. |

**The rule.** Nothing but the end of the lease takes a member from its gang. So from the member's grant on, each holder of the lease held the member. The member's own changes add only its tokens.
A holder that never had one is shown with `gang_token`.

Tokens, and not dates, tell which life of the lease a member belongs to: a member's tokens are issued while that lease lives, and its name has no other holder then. Dates would confuse two lives that meet in one millisecond.

**Where the trail cannot know,** it says `complete=false`: its `--prefix` leaves out the gang's lease, or the member ended before the first listing reached it, so that no line names its gang.

**The cost.** A query for a name that was ever a member reads the files twice, however many gangs it was in. Other queries are as before.

**Tests.** `TrailOfAGang.*` runs the real lease machine through random transfers, hand-offs and releases, and compares each moment of three members with the truth.
