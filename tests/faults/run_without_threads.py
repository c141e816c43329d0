"""D20: `run` gives its command time to stop, and exits 75, though it can start no more threads.

A limit on its memory stands in for one on processes, from which root is exempt. The control has no limit.
"""
import resource

from lab import *

cluster, began, cleaned = Cluster(), FOLDER / "began", FOLDER / "cleaned"
job = f"trap 'sleep 0.2; touch {cleaned}; exit' TERM; touch {began}; while :; do sleep 0.05; done"
wrapper = subprocess.Popen([BINARY, "run", "job", "--ttl", "40s", "--", "sh", "-c", job], env=cluster.env,
                           preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_STACK, (256 << 20, 256 << 20)))
need(within(30, began.exists), "the command did not begin")
if not CONTROL:  # There is room for all but another thread's stack.
    size = int(Path(f"/proc/{wrapper.pid}/statm").read_text().split()[0]) * resource.getpagesize()
    resource.prlimit(wrapper.pid, resource.RLIMIT_AS, (size + (200 << 20),) * 2)
cluster.must("revoke", "job")
code = wrapper.wait(60)
verdict(code == 75 and cleaned.exists(), f"it exited {code}; the command cleaned up: {cleaned.exists()}")
