# A replaced disk that was far away was never admitted

**How it showed.** A follower with a round trip of 30 ms voted as usual. After its disk was replaced it stayed `lost`, and over 80 views began in 20 s (P5, D25).

**Cause.** The candidate waited half a timeout for a newcomer, and every retry was as short.

**Fix.** It adds the newcomer's measured round trip. The service waits too, so it does not wait for one that is over eight timeouts away.

**Test.** `Standstill.ANewcomerThatIsFarAwayIsAdmitted`, and `…TooFarAwayToAdmit…` for the service.

**The first fix brought a bug.** The stall timer ran on while the candidate waited. From a round trip of 150 ms, the new leader took its own wait for a stall, and replaced the sequencer or stepped down:
40 views in 15 s, calls of 600 ms, and from 250 ms no admission. The timer now pauses for that wait. `Standstill.TheWaitForANewcomer…` failed without that, and `…ANewcomerThatNeverShowsUp…` shows that the pause hides no stall.

**Cost.** The view that admits a newcomer holds up the service for one round trip to it.

**Still open.** A newcomer that is over eight timeouts away is never admitted. Waiting for it stalled every call for as long, at each renewal. `Standstill.ANewcomerThatIsHalfASecondAway…` is expected to fail.
