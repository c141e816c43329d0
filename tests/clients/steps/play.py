"""Plays situations.txt on the cluster of with_cluster. usage: play.py [PATTERN]"""

import contextlib
import dataclasses
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from callers import KINDS, PROGRAM, TTL, Caller, Timeouts
from link import Link
from scenes import ADOPTED_TTL, PATIENCE, SCENES, SPACE, Scene, eventually
from tidelock import Client, Config, Handle

AT_ONCE = 32  # Nearly all of a situation's time is spent waiting.
# A JVM's start takes a second of CPU, so many at once would starve the situations under way.
STARTING = threading.Semaphore(3)
TIMEOUT = 2  # In seconds.
# An outage outlasts both timeouts. A cancelled call is left resolving, and others never time out.
TIMEOUTS = {"outage": Timeouts(TIMEOUT, TIMEOUT), "cancel": Timeouts(TIMEOUT, 60)}
SILENCE = "unknown", "not_executed"
CLUSTER = dataclasses.replace(Config.load(os.environ["TIDELOCK_CONFIG"]), retry_for=60)


class Situation(NamedTuple):
    call: str
    step: str
    fault: str
    first: str
    last: str
    rival: str
    needs: str = ""


class Play:
    """One caller in one situation."""

    def __init__(self, situation: Situation, scene: Scene, caller: Caller, link: Link) -> None:
        self.situation, self.scene, self.caller, self.link = situation, scene, caller, link
        self.codes: list[str] = []

    def warm_up(self) -> Handle:
        """The caller connects and gets a lease of its own, before any lease's time matters."""
        self.begin(
            ["wait", self.scene.name if self.scene.needs_own_lease else f"{self.scene.name}-own"]
        )
        own = self.expect("ok", self.definite(self.caller.answers.get(timeout=TTL).split()))
        assert own
        return own

    def run(self, own: Handle) -> None:
        situation, scene = self.situation, self.scene
        words = scene.set_up(own)
        self.link.cut_once(lambda: scene.has_run(situation.step))
        self.begin(words)
        if scene.queues and situation.step == "granted":
            eventually("the caller is queued", lambda: scene.has_run("queued"))
            scene.client.release(scene.old)
        eventually("the step is executed", self.has_reached_step)
        scene.bring_rival()
        self.meet_fault()
        if scene.queues and situation.step == "queued":
            if situation.fault == "retry":
                eventually("the retry is queued", scene.retry_is_in_line)
            if situation.fault == "cancel":
                eventually("the caller has left", scene.caller_has_left)
            scene.client.release(scene.old)
        if situation.fault != "cancel":
            self.finish()
        self.judge_rival()
        scene.check_end(situation.step, self.codes)

    def begin(self, words: list[str]) -> None:
        self.words = words
        self.caller.begin(*words)

    def answer(self) -> list[str]:
        answer = self.caller.answers.get(timeout=PATIENCE + ADOPTED_TTL).split()
        self.codes.append(answer[0])
        return answer

    def definite(self, answer: list[str]) -> list[str]:
        for _ in range(5):
            if answer[0] in SILENCE:
                self.begin(self.words)
                answer = self.answer()
        return answer

    def expect(self, codes: str, answer: list[str]) -> Handle | None:
        assert answer[0] in codes.split("|"), f"it answered {answer[0]}, and not {codes}"
        return Handle.parse(answer[1].removesuffix("-saved")) if answer[0] == "ok" else None

    def has_reached_step(self) -> bool:
        # On a machine that stalls, a call can time out before it has done anything.
        if not self.caller.answers.empty() and not self.link.is_cut:
            self.expect("|".join(SILENCE), self.answer())
            self.begin(self.words)
        return self.link.is_cut

    def meet_fault(self) -> None:
        fault = self.situation.fault
        if fault in ("cancel", "retry"):
            self.caller.cancel()
            self.expect(self.situation.first, self.answer())
            if fault == "retry":
                self.begin(self.words)
        # A gateway needs time to notice that its caller has closed the connection.
        if fault != "lose":
            is_quick = fault == "retry" and not self.caller.has_gateway
            time.sleep(0.1 if is_quick else 2 * TIMEOUT + 1)
        self.link.is_cut = False

    def finish(self) -> None:
        answer = self.answer()
        if self.situation.fault != "retry":
            self.expect(self.situation.first, answer)
        if won := self.expect(self.situation.last, self.definite(answer)):
            self.scene.check(won)

    def judge_rival(self) -> None:
        got_in = self.scene.rival_got_in
        if self.situation.rival == "in":
            assert got_in.wait(PATIENCE), "the rival never got in"
        elif self.situation.rival == "out":
            # A cancelled call learns what it has won at its next retransmission.
            pause = TIMEOUT if self.situation.fault == "cancel" else 0.2
            assert not got_in.wait(pause), "the rival got in"
        elif self.situation.rival == "-" and self.situation.fault == "cancel":
            time.sleep(TIMEOUT)  # For whatever the cancelled call may still send.


def play(situation: Situation, kind: str, holder: Client, rival: Client) -> bool:
    host, _, port = CLUSTER.proxies[0].rpartition(":")
    try:
        with contextlib.ExitStack() as stack:
            link = stack.enter_context(contextlib.closing(Link((host, int(port)))))
            config = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "tidelock.toml"
            config.write_text(
                f'client_key = "{CLUSTER.key_file}"\nreplicas = {CLUSTER.replicas}\n'
                f'proxies = [{{ client_address = "{link.address}" }}]\n'
            )
            scene = SCENES[situation.call](holder, rival, link)
            timeouts = TIMEOUTS.get(situation.fault, Timeouts(60, 60))
            with STARTING:
                one = Play(situation, scene, KINDS[kind].make(config, timeouts, stack), link)
                own = one.warm_up()
            one.run(own)
    except Exception as error:
        why = error if isinstance(error, AssertionError) and error.args else traceback.format_exc()
        print(f"FAILED {title(situation, kind)}: {why}", flush=True)
        return False
    return True


def title(situation: Situation, kind: str) -> str:
    return " ".join([kind, *situation[:3]])


def main(pattern: str = "") -> bool:
    lines = Path(__file__).with_name("situations.txt").read_text().splitlines()
    cases = [
        (situation, kind)
        for situation in (Situation(*line.split()) for line in lines if line[:1] not in "#")
        for kind in KINDS
        if KINDS[kind].lacks.isdisjoint({situation.fault, *situation.needs.split(",")})
        and re.search(pattern, title(situation, kind))
    ]
    subprocess.run([PROGRAM, "add-space", SPACE, "--timeout=60s"], check=True, capture_output=True)
    with Client(CLUSTER) as holder, Client(CLUSTER) as rival, ThreadPoolExecutor(AT_ONCE) as pool:
        passed = sum(pool.map(lambda case: play(*case, holder, rival), cases))
    print(f"{passed} of {len(cases)} situations held")
    return passed == len(cases) > 0


if __name__ == "__main__":
    sys.exit(not main(*sys.argv[1:]))
