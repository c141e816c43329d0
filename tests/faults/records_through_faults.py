#!/usr/bin/env python3
"""Python and HTTP writers put values of many parts, while the leader, the sequencer, the gateway and then every replica fail.
A Python watch and an HTTP one must give the same changes: each confirmed write once and whole, and no refused one."""
import collections
import contextlib
import http.client
import threading
import uuid

from lab import *

cluster = Cluster()
cluster.must("set-principal", "default", "--admin", "jobs")
cluster.must("add-space", "jobs", "--max-bytes", 1 << 30)
bearer = {"Authorization": "Bearer " + (cluster.folder / "client.key").read_text().strip()}
space = cluster.client().space("jobs")
start, over = space.list().revision, threading.Event()
outcomes, confirmed, seen = {}, collections.Counter(), {"python": [], "http": []}


def start_gateway():
    return cluster.spawn("gateway", "--listen", "127.0.0.1:7481", "--threads", 1, "--timeout", "300ms", log="gateway")


def request(path, body=None, headers=None):
    connection = http.client.HTTPConnection("127.0.0.1:7481", timeout=20)
    connection.request("POST" if body else "GET", "/v1/" + path, body and json.dumps(body), bearer | (headers or {}))
    return connection.getresponse()


hasty = tidelock.Config.load(cluster.config)
hasty.retry_for = hasty.resolve_for = 0.3
hasty_space = tidelock.Client(hasty).space("jobs")


def put_natively(value):
    try:
        return hasty_space.put("job", value).revision
    except tidelock.errors.UnknownError:
        return "unknown"
    except tidelock.errors.NotExecutedError:
        return "refused"


def put_over_http(value):
    key = {"Idempotency-Key": f"{int(time.time())}-{uuid.uuid4()}"}
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            answer = json.load(request("put-record", {"space": "jobs", "key": "job", "value": value}, key))
            if answer.get("outcome") != "unknown":
                return int(answer["revision"]) if "revision" in answer else "refused"
        time.sleep(0.05)


def write(put, copies):
    while not over.wait(0.02):
        name = uuid.uuid4().hex
        outcomes[name] = put(name * copies)
        confirmed[put] += isinstance(outcomes[name], int)


def watch_natively():
    watch = space.watch(after=start)
    while True:
        with contextlib.suppress(tidelock.errors.NotExecutedError):
            seen["python"] += [(change.revision, change.version, change.value.decode()) for change in watch.next()]


def watch_over_http():
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            for line in request(f"watch-records?space=jobs&after={seen['http'][-1][0] if seen['http'] else start}"):
                if line.startswith(b"data: ") and line.endswith(b"\n"):
                    changes = json.loads(line[6:]).get("changes", [])
                    seen["http"] += [(int(each["revision"]), each["version"], each["value"]) for each in changes]
        time.sleep(0.05)


def all_get_through(fault):
    before = confirmed.copy()
    expect(within(40, lambda: all(confirmed[put] >= before[put] + 10 for put in (put_natively, put_over_http))),
           f"writes did not go on after {fault}")


gateway = start_gateway()
writers = [threading.Thread(target=write, args=(put, copies), daemon=True)
           for put in (put_natively, put_over_http) for copies in (1, 100, 1000)]
for thread in [*writers, *(threading.Thread(target=watch, daemon=True) for watch in (watch_natively, watch_over_http))]:
    thread.start()
all_get_through("the start")

if not CONTROL:
    leader = "replica", cluster.leader()
    os.kill(cluster.pid(*leader), signal.SIGKILL)
    all_get_through("the leader's death")
    cluster.start([leader])
    os.kill(paused := cluster.pid("sequencer", cluster.stamper()), signal.SIGSTOP)
    all_get_through("the sequencer's pause")
    with contextlib.suppress(ProcessLookupError):
        os.kill(paused, signal.SIGCONT)
    gateway.kill(), gateway.wait()
    gateway = start_gateway()
    all_get_through("the gateway's death")
    for pid in [cluster.pid(*replica) for replica in cluster.replicas]:
        os.kill(pid, signal.SIGKILL)
    time.sleep(1.5)
    cluster.start(cluster.replicas)
    all_get_through("every replica's death")

over.set()
for writer in writers:
    writer.join()
last = space.put("job", "end").revision
expect(within(40, lambda: all(last in (change[0] for change in changes) for changes in seen.values())), "a watch stalled")
history, other = ([change for change in changes if change[0] < last] for changes in seen.values())
expect(history == other, "the two watches differ")
expect([version for _, version, _ in history] == list(range(1, len(history) + 1)), "a watch missed a change")
expect(all(value == value[:32] * (len(value) // 32) and len(value) in (32, 3200, 32000) for *_, value in history), "a value is torn")
written = {value[:32]: revision for revision, _, value in history}
expect(len(written) == len(history), "a write ran twice")
wrong = [outcome for name, outcome in outcomes.items() if outcome not in ("unknown", written.get(name, "refused"))]
counts = collections.Counter("confirmed" if isinstance(outcome, int) else outcome for outcome in outcomes.values())
verdict(not wrong, f"{len(wrong)} answers were wrong, of {dict(counts)}")
