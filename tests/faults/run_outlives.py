"""D20: under `tidelock run`, no work goes on in the next holder's lease.

usage: run_outlives.py CASE. The control leaves the filesystem, or /proc, alone.
  stalled-log    The log is on a filesystem that stalls, and the lease is revoked.
  killed         The same, but the wrapper is killed.
  stuck-parent   With --no-namespace, the command blocks on that filesystem. Its daemon does not.
  no-proc        With --no-namespace, and no /proc. It may refuse to start.
"""
from lab import *
from share import Share

case = sys.argv[1]
share = Share(FOLDER / "share")
cluster, beat = Cluster(), FOLDER / "beat"

worker = f"setsid sh -c 'while :; do echo >> {beat}; sleep 0.02; done' &"
writer = f"exec 3>> {share.folder}/results; {worker.replace('&', '3>&- &')} while :; do echo >&3; sleep 0.02; done"
to_log = ["sh", "-c", 'exec "$@" >> "$0" 2>&1', share.folder / "log"]
without_proc = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /proc && exec "$@"', "-"]
quiet = f"trap '' TERM; exec >/dev/null 2>&1; {worker} wait"
prefix, flags, job = {
    "stalled-log": (to_log, [], quiet),
    "killed": (to_log, [], quiet),
    "stuck-parent": ([], ["--no-namespace"], writer),
    "no-proc": ([] if CONTROL else without_proc, ["--no-namespace"], quiet),
}[case]

wrapper = subprocess.Popen([*prefix, BINARY, "run", "machine", "--ttl", "8s", "--timeout", "60s", *flags, "--", "sh", "-c", job],
                           env=cluster.env, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
need(within(40, lambda: beat.exists() or wrapper.poll() is not None), "the command did not start")
if wrapper.poll() is not None:
    complaint = wrapper.stderr.read()
    share.remove()
    need(case == "no-proc" and "/proc" in complaint, f"run exited {wrapper.returncode}: {complaint}")
    verdict(not beat.exists(), "run refused to start the command")

if not CONTROL:
    share.stall()
    time.sleep(0.2)
if case == "killed":
    wrapper.kill()
else:
    cluster.must("revoke", "machine", "--timeout", "15s")

client = cluster.client()
lease = need(within(60, lambda: client.acquire("machine", wait=60)), "the lease did not pass on")
before = beat.stat().st_size
time.sleep(1)
steps = beat.stat().st_size - before
share.remove()
verdict(steps == 0, f"the worker took {steps} steps in the next holder's lease")
