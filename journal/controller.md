# A controller that can be killed, paused or cut off

The controller has no disk, and the service must not need it. These choices were reasoned, not
measured; `tests/processes/controller_test.cc` and `watchdog_test.cc` hold them.

**Finding a predecessor's sequencers.** A frozen sequencer keeps its port and answers nothing, so a new
controller can neither ask for its pid nor start another. A pid file goes stale, and a pid in a report
may be from another machine. Instead each sequencer listens on a local socket named for its address,
and the kernel tells whoever connects which process that is.

**Telling silence from deafness.** Silence is counted in the controller's own rounds of probes, so its
pauses count for nothing, and only while it hears some other server. If a killed sequencer's successor
is silent too, the wait doubles, since the fault is probably in the link.

**Leaving the first word to the group.** The replicas replace a silent sequencer after one failure
timeout, which adapts. The controller asks only after four and kills after eight. An exit is certain,
so that it reports at once.

**Dying with `up`, but not with the controller.** The parent-death signal cannot give both, and a
server that watches its owner cannot exit while it is stopped. So a local cluster's processes inherit
one end of a socket pair, and the kernel is told to SIGKILL their group when the other end closes.
The servers have no code for it.
