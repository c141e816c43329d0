"""One trial: a cluster, its clients, some faults, and the history of it all."""
import contextlib
import itertools
import json
import os
import random
import subprocess
import threading
import time
from pathlib import Path

import lab
from catalog import RELEASE_OF_LAYOUT
from clients import NUMBERS, Clients, list_all, now
from releases import MixedServers
from servers import Servers

RECOVERY = 5.5  # After an outage, holders have 5 s to be safe again.
USUAL_GAP = 0.03  # Of a gap between a probe's answers, what exceeds this is an outage, as in the steady audit.


class Trial:
    def __init__(self, layout, max_ttl, seed, folder):
        self.folder, self.history, self.dice = folder, folder / "history", random.Random(seed)
        self.history.mkdir()
        self.events, self.verdicts, self.holders, self.step_files, self.dead_keys = [], {}, {}, [], {}
        self.over, self.settled_at, self.clients = threading.Event(), 0, None
        self.add("trial", ttl_ms=max_ttl * 1000)
        layout, _, self.real_disks = layout.partition("+")
        if not self.real_disks:
            lab.shell(f"mount -t tmpfs trial {lab.FOLDER}")  # So that other work on the real disk is no fault.
        self.servers = (MixedServers if layout in RELEASE_OF_LAYOUT else Servers)(layout, max_ttl, folder)
        self.waited, self.pids = {}, {}
        self.threads = [self.repeat(self.note_starvation, self.over), self.repeat(self.try_dead_keys, self.over)]

    def add(self, op, sent=None, **fields):
        self.events.append({"op": op, "sent": sent or now(), "ended": now(), **fields})

    def expect(self, check, holds, otherwise):
        """A verdict that needs no history, under its name in docs/internals/promises.md."""
        self.verdicts[check] = self.verdicts.get(check) or (None if holds else " ".join(otherwise.split()))
        return holds

    def may_break(self, *checks, issue):
        """The entry of docs/known-issues.md that has these words must break at least one of these checks."""
        lab.need(issue in (lab.ROOT / "docs/known-issues.md").read_text(), f"no known issue says: {issue}")
        print("known issue:", issue)
        print("may break:", *checks, flush=True)

    def repeat(self, turn, stop, after=0):
        def loop():
            stop.wait(after)
            while not stop.is_set():
                turn()
        thread = threading.Thread(target=loop, daemon=True)
        thread.start()
        return thread

    def start_clients(self):
        self.holders = {}
        self.clients = Clients(self)
        self.await_holders()

    def await_holders(self):
        def all_hold():
            return all(len(list_all(client, f"held/{author}.")) == count for author, count in self.holders.items())
        with self.servers.client() as client:
            lab.need(lab.within(30, lambda: time.sleep(0.5) or all_hold()), "the holders got no leases")
        self.pids |= {f"{role}-{index}": pid for (role, index), pid in self.servers.pids().items()}
        time.sleep(2)  # The service promises more once it has been healthy for some seconds.

    def stop_clients(self):
        self.clients.stop()
        self.clients.mirror.stopping.set()

    @contextlib.contextmanager
    def fault(self, name, *demands, outage=False):
        """The block inflicts it. The demands are checks of ../audit/checker/trials.go that hold meanwhile.

        In an outage beliefs may lapse, but no lease may expire. Afterwards the network is healed, and service must go on.
        """
        began, fault = now(), {"name": name, "outage": outage}
        yield fault
        self.servers.heal()
        self.add("fault", began, **fault)
        for demand in demands:
            self.add("demand", began, name=demand)
        self.settled_at = time.monotonic() + (RECOVERY if outage else 2)
        self.demand_service()

    @contextlib.contextmanager
    def span(self, op, **fields):
        began = now()
        yield
        self.add(op, began, **fields)

    def demand_service(self, after_loss=False):
        """After a loss, grants rightly wait for the old holders."""
        began = now()
        with self.servers.client() as client:
            served = lab.within(25, lambda: client.acquire(f"demand/{next(NUMBERS)}", ttl=1))
        if not self.expect("goesOn", served, "nothing was granted for 25 s. " + self.servers.cli("status").stdout[:600]):
            self.abandon()
        if self.clients and not self.clients.stopping.is_set():
            began = now() if after_loss else began
            time.sleep(1)
            self.add("demand", began, name="goesOn")

    def steps(self, kind, name):
        """A file for a worker's steps, which become a grant and a belief."""
        self.step_files.append((kind, name, now(), lab.FOLDER / f"steps-{next(NUMBERS)}"))
        return self.step_files[-1][-1]

    def take_over(self, name, seconds):
        """Waits for the name as a rival, and believes in it for that long. Gives how long it waited."""
        began, file = time.monotonic(), self.steps("rival", name)
        with self.servers.client() as client:
            lease = lab.within(40, lambda: client.acquire(name, ttl=5, wait=10))
            if not self.expect("deadHoldersPassOn", lease, f"{name} did not pass on in 40 s"):
                return None
            waited, since = time.monotonic() - began, now()
            time.sleep(seconds)
            file.write_text(f"{lease.token} {since}\n{lease.token} {min(now(), int(lease.safe_until * 1e9))}\n")
        return waited

    def time_a_handover(self, call=0, in_trouble=False):
        """P8a: a holder of a lease of 3 s dies. Its waiter may be 100 ms late, plus the outages that its client saw.

        If slow disks make each call take `call` seconds, that is no outage, and the waiter needs two calls.
        In trouble it may be 5 s and four calls late.
        """
        name, answers, done = f"duty/{next(NUMBERS)}", [], threading.Event()

        def probe():
            with contextlib.suppress(lab.tidelock.Error):
                own.renew()
                answers.append(now())
            time.sleep(0.005)

        with self.servers.client() as client, self.servers.client() as holder:
            own = lab.need(lab.within(30, lambda: client.acquire(f"duty/{next(NUMBERS)}", ttl=5)), "no grant")
            prober, file = self.repeat(probe, done), self.steps("rival", name)
            lab.need(lab.within(30, lambda: answers), "the probe got no answer")
            lab.need(lab.within(30, lambda: holder.acquire(name, ttl=3)), "no grant").detach()
            died = now()
            lease = lab.within(40, lambda: client.acquire(name, ttl=5, wait=10))
            passed = now()
            done.set()
            prober.join()
            lab.need(lab.within(30, lambda: own.safe), "the probe lost its lease, which would pass for an outage")
            if not self.expect("deadHoldersPassOn", lease, f"{name} did not pass on in 40 s"):
                return
            time.sleep(0.1)
            file.write_text(f"{lease.token} {passed}\n{lease.token} {min(now(), int(lease.safe_until * 1e9))}\n")
        moments = [died, *(at for at in answers if died < at < passed), passed]
        outage = sum(max(0, (after - before) / 1e9 - USUAL_GAP - 2 * call) for before, after in itertools.pairwise(moments))
        late = (passed - died) / 1e9 - 3
        print(f"a handover was {late:.3f} s late, with outages of {outage:.3f} s", flush=True)
        allowed = 5 + 4 * call if in_trouble else min(4, 0.1 + 2 * call + outage)
        self.expect("passesOnInTime", late <= allowed, f"it passed on after {late:.3f} s, with outages of {outage:.3f} s")

    def bar(self, what, *words):
        """This command uses a key that is no longer in force. It is tried until the end, and must never succeed."""
        self.dead_keys[what] = words

    def try_dead_keys(self):
        for what, words in list(self.dead_keys.items()):
            run = self.servers.cli(*words, "--timeout", "500ms")
            self.expect("deadKeysStayDead", run.returncode != 0, f"{what} still works: {words[0]} said {run.stdout}")
        time.sleep(0.3)

    def note_starvation(self):
        """Records how long each holder and server waited for a CPU. The checker excuses only a starved holder."""
        for name, pid in list(self.pids.items()):
            longest = 0
            with contextlib.suppress(OSError):
                for thread in os.listdir(f"/proc/{pid}/task"):
                    waited = int(Path(f"/proc/{pid}/task/{thread}/schedstat").read_text().split()[1])
                    longest, self.waited[thread] = max(longest, waited - self.waited.get(thread, waited)), waited
            if longest > 100_000_000:
                self.add("starved", now() - longest, client=name)
        time.sleep(0.5)

    def take_census(self):
        with self.servers.client() as client:
            self.expect("deadHoldersPassOn", lab.within(45, lambda: not list_all(client, "contested/")),
                        "short leases had not expired after 45 s")
            copy, sent = self.clients.mirror.last_copy(), now()
            names = lab.need(lab.within(30, lambda: [list_all(client, "kept/")]), "no census")[0]
        self.add("census", sent, name="kept/", holder_count=len(names))
        for info in names:
            holders = [{"token": each.token, "value": each.value.decode(), "limit": each.limit} for each in info.holders]
            self.add("get", sent, name=info.name, outcome="done", holder_count=info.holder_count, holders=holders)
        wrong = copy.items() ^ {info.holders[0].token: info.name for info in names}.items()
        self.expect("mirrorIsExact", not wrong, f"a watcher's copy differs in {len(wrong)} leases, such as {[*wrong][:3]}")

    def call_the_roll(self):
        """While the holders still run. No lease comes back, so this misses none that has ever ended."""
        with self.servers.client() as client:
            sent, names = now(), lab.need(lab.within(30, lambda: [list_all(client, "held/")]), "no roll call")[0]
        self.add("roll", sent)
        for info in names:
            self.add("listed", sent, name=info.name, holder_count=info.holder_count)

    def finish(self):
        time.sleep(max(0, self.settled_at - time.monotonic()))
        self.call_the_roll()
        self.clients.stop()
        self.take_census()
        self.judge()

    def abandon(self):
        """There is no service, and so no census. The rest of the history still counts."""
        if self.clients and not self.clients.stopping.is_set():
            self.clients.stop()
        self.add("abandoned")
        self.judge()

    def judge(self):
        self.over.set()
        for thread in self.threads:
            thread.join()
        lab.kill_all()
        for kind, name, launched, file in self.step_files:
            steps = [[*map(int, line.split())] for line in file.read_text().split("\n")[:-1]] if file.exists() else []
            if steps:
                (token, first), (_, last) = steps[0], steps[-1]
                lease = {"name": name, "client": kind, "token": token, "limit": 1}
                self.add("acquire", launched, ended=first, outcome="done", value=file.name, **lease)
                self.add("belief", first, ended=last, **lease)
        events = [*self.events, {"op": "end"}]
        (self.history / "trial.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
        for check, complaint in self.verdicts.items():
            print(f"BROKEN  [{check}]: {complaint}" if complaint else f"kept    [{check}]", flush=True)
        code = subprocess.call([lab.BINARY.with_name("audit-checker"), self.history])
        if not self.real_disks:
            lab.shell(f"umount -l {lab.FOLDER}")
        lab.need(code in (0, 1), "the checker could not read the history")
        lab.verdict(code == 0 and not any(self.verdicts.values()), "judged")
