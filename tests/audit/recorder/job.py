"""A command for `tidelock run` that will not stop: it ignores SIGTERM, and a daemon does its work.

usage: job.py STEPS_FILE SECONDS
"""

import os
import signal
import sys
import time


def now():
    """The libraries' clock. Reading in this order never makes it late."""
    suspended = time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.clock_gettime_ns(time.CLOCK_MONOTONIC)
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + max(suspended, 0)


signal.signal(signal.SIGTERM, signal.SIG_IGN)
os.closerange(0, 3)
if os.fork() == 0:
    os.setsid()
    with open(sys.argv[1], "a") as steps:
        while True:
            print(os.environ["TIDELOCK_TOKEN"], now(), file=steps, flush=True)
            time.sleep(0.02)
time.sleep(float(sys.argv[2]))
os._exit(0)
