"""D20: `run` gives its command time to stop, and exits 75, though it can start no more threads.

With the argument `hold`, `acquire --hold` is interrupted instead, and must not report a mistake (exit 2).
A limit on its memory stands in for one on processes, from which root is exempt. The control has no limit.
"""
import resource

from lab import *

cluster, began, cleaned = Cluster(), FOLDER / "began", FOLDER / "cleaned"
job = f"trap 'sleep 0.2; touch {cleaned}; exit' TERM; touch {began}; while :; do sleep 0.05; done"
hold = sys.argv[1:] == ["hold"]
words = ["acquire", "job", "--ttl", "40s", "--hold"] if hold else ["run", "job", "--ttl", "40s", "--", "sh", "-c", job]
holder = subprocess.Popen([BINARY, *words], env=cluster.env, stdout=subprocess.PIPE,
                          preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_STACK, (256 << 20, 256 << 20)))
need(holder.stdout.readline() if hold else within(30, began.exists), "it did not begin")
if not CONTROL:  # There is room for all but another thread's stack.
    size = int(Path(f"/proc/{holder.pid}/statm").read_text().split()[0]) * resource.getpagesize()
    resource.prlimit(holder.pid, resource.RLIMIT_AS, (size + (200 << 20),) * 2)
if hold:
    holder.terminate()
    code = holder.wait(60)
    verdict(code == (0 if CONTROL else 4), f"it exited {code}")
cluster.must("revoke", "job")
code = holder.wait(60)
verdict(code == 75 and cleaned.exists(), f"it exited {code}; the command cleaned up: {cleaned.exists()}")
