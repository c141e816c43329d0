# Finding a leader under a partial partition

**The survey has been replaced** by the [failure detector](failure-detector.md). This is the record of how it worked.

The promise is service whenever a majority and one sequencer can all reach each other, whatever other
links are cut. At first the group found such a leader by trial: one that saved nothing for six timeouts
stepped down, and went last in the next election. That ends, but slowly. Each useless leader costs six
timeouts, the failed candidacies between them lengthen the timeout, and three
[seeds](bugs-found.md#leaders-that-could-not-serve) needed more than 10 s.

**The first guess was half wrong.** In 321780 the right replica led twice, and stepped down twice. Its
followers needed a snapshot, and spent four timeouts on each donor that they could not reach. That was
mended first.

Then the options were:

| option | verdict |
|---|---|
| Judge a stall in least timeouts, not grown ones. | Only reasoned about. A slow disk needs the grown ones, and three useless leaders would still cost 18 timeouts. |
| Every replica probes every sequencer all the time. | Only reasoned about. It costs an idle group datagrams and wake-ups. |
| Probe only while nothing is being saved, and tell the peers. | Built: `views/survey.cc`. It costs nothing while the service works. |

With the partial-partition trial forced, 5 or 7 replicas and the longest timeout (240 ms), in simulated time:

| | seeds | the slowest wait for service, or for a view that lasts 1.9 s |
|---|---|---|
| with the donors mended | under 6,000 | 6.6 s |
| and the survey | 10,000 | 4.6 s, during part of which the service worked through repair by peers |

In the story with seven replicas, where the leader and the next two in line reach no sequencer, service
is back within five timeouts and one view change.

Two details matter:

- **A leader yields only to a replica that says it can serve**, not whenever it cannot. So with no
  sequencer at all, or on a machine so busy that nobody answers, it stays.
- **And only after a timeout of that.** When a sequencer returns, a follower may know a moment sooner.

The six timeouts remain, for what the survey cannot see: a link that loses one kind of message, or a
group whose replicas are not verified yet.
