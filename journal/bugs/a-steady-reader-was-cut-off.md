# A steady reader of a long answer was cut off

**Found by:** an independent test of what users of other lock services have met.

**How it showed.** A reader of `watch?initial=true` took 500 holders a second, and its stream broke after 14,085 of 30,000 (N46, N49). A reader of the design also saw that a drain could cut a long answer.

**Cause.** The server allowed 5 s for a whole write, and Linux wakes a writer only once a third of its buffer is free. A connection also counted as served before its answer was written.

**Fix.** The 5 s count from when the kernel last sent data. A drain waits for answers that are being written, and such a connection is the last to be displaced. It takes nothing from a share, or strangers that read slowly could fill the monitor.

**Test.** `SlowReaders` in `departures_test.py`.

**Cost.** A slow reader can hold a drain up to its limit.
