#!/usr/bin/env python3
"""Places the jobs of runner.py on machines. Run several: one leads, and none has any state.

The scheduler needs the admin right. Everything that it knows is in these names:

    scheduler   the election
    job/JOB     a runner's lease, whose value says what the job needs and whether it is pending
    plan/JOB    the leader's lease, whose value lists the machines that the job may claim
    machine/N   a member of a job's gang; an operator may cordon it
"""

import argparse
import contextlib
import json
import logging
import os
import time
from dataclasses import dataclass, field

import tidelock
from tidelock import Standing

PLAN_LASTS = 15  # Seconds. Then a job that is still pending gets another.
log = logging.getLogger("scheduler")


@dataclass
class Needs:
    """The value of a job's lease."""

    machines: int
    urgent: bool
    pending: bool

    @staticmethod
    def parse(value: bytes) -> "Needs | None":
        """None if something other than runner.py holds the name."""
        with contextlib.suppress(ValueError):
            match json.loads(value):
                case {"machines": int(count), "urgent": bool(urgent), "pending": bool(pending)}:
                    return Needs(count, urgent, pending)
        return None


@dataclass
class Plan:
    """What the leader holds for a pending job."""

    ends_at: float
    offer: tidelock.Lease | None = None
    preempted: dict[str, tidelock.Lease] = field(default_factory=dict)

    def release(self) -> None:
        for lease in filter(None, [self.offer, *self.preempted.values()]):
            with contextlib.suppress(tidelock.Error):
                lease.release()


class Term:
    """One term of office. Each of its decisions is on the condition that the term goes on."""

    def __init__(
        self, client: tidelock.Client, fleet: tidelock.Mirror, token: int, flags: argparse.Namespace
    ) -> None:
        self.client, self.fleet, self.ttl = client, fleet, flags.ttl
        self.leads = ("scheduler", token)
        self.machines = [f"machine/{number}" for number in range(flags.machines)]
        self.plans: dict[str, Plan] = {}

    def values(self, prefix: str) -> dict[str, bytes]:
        names = self.fleet.snapshot(prefix).names
        return {n.name.removeprefix(prefix): n.holders[0].value for n in names if n.holders}

    def step(self) -> None:
        revision = self.fleet.sync()
        jobs = {job: n for job, value in self.values("job/").items() if (n := Needs.parse(value))}
        pending = [job for job in jobs if jobs[job].pending]
        urgent = {job for job in jobs if jobs[job].urgent}
        self.drain()
        self.follow_plans(pending)
        for job in sorted(pending, key=lambda job: job not in urgent):
            if job not in self.plans and not self.fleet.get(f"plan/{job}").holders:
                self.place(job, jobs[job].machines, urgent)
        self.fleet.next(revision, wait=0.2)

    def drain(self) -> None:
        for info in self.fleet.snapshot("machine/").names:
            for holder in info.holders:
                if info.cordon is not None and not holder.revoked:
                    log.info("draining %s: %r", info.name, info.cordon)
                    self.client.revoke(info.name, holder.token, if_held=self.leads)

    def follow_plans(self, pending: list[str]) -> None:
        for job, plan in list(self.plans.items()):
            is_open = plan.offer and plan.offer.safe and tidelock.now() < plan.ends_at
            if job not in pending or not is_open:
                self.plans.pop(job).release()
                continue
            for machine in list(plan.preempted):
                if self.client.get(machine).waiter_count:  # The job's gang is now in line.
                    plan.preempted.pop(machine).release()

    def place(self, job: str, count: int, urgent: set[str]) -> None:
        """Takes free machines first. An urgent job may also take those of jobs that are not."""
        promised = set(b" ".join(self.values("plan/").values()).decode().split())

        def will_do(info: tidelock.NameInfo) -> bool:
            users = {h.value.decode(errors="replace").removeprefix("job/") for h in info.holders}
            can_have = not users or (job in urgent and not users & urgent)
            return can_have and info.cordon is None and info.name not in promised

        usable = filter(will_do, map(self.fleet.get, self.machines))
        chosen = sorted(usable, key=lambda info: [h.value for h in info.holders])[:count]
        if len(chosen) < count:
            return
        plan = self.plans[job] = Plan(tidelock.now() + PLAN_LASTS)
        for info in chosen:
            for victim in info.holders:
                log.info("taking %s from %r, of %s", info.name, victim.value, victim.by)
                plan.preempted[info.name] = self.client.preempt(
                    info.name, victim.token, ttl=self.ttl, wait=PLAN_LASTS, if_held=self.leads
                )
        names = " ".join(info.name for info in chosen)
        plan.offer = self.client.acquire(
            f"plan/{job}", ttl=self.ttl, value=names.encode(), if_held=self.leads
        )
        log.info("%s may have %s", job, names)
        self.fleet.sync()  # So that the next job's placement sees this plan.


def serve_a_term(
    client: tidelock.Client, fleet: tidelock.Mirror, flags: argparse.Namespace
) -> None:
    with client.campaign("scheduler", ttl=flags.ttl, value=b"%d" % os.getpid()) as office:
        log.info("elected, with token %d", office.token)
        term = Term(client, fleet, office.token, flags)
        while office.standing is Standing.HELD:
            try:
                term.step()
            except tidelock.Error as error:
                log.warning("%s", error)
                time.sleep(0.2)
        for plan in term.plans.values():
            plan.release()


def main() -> None:
    parser = argparse.ArgumentParser(description="Places the jobs of runner.py on machines.")
    parser.add_argument("--machines", type=int, default=6, help="how many the fleet has")
    parser.add_argument(
        "--ttl", type=float, default=5, help="how long a dead leader stays in office"
    )
    flags = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    with tidelock.Client() as client:
        while True:
            try:
                with contextlib.closing(client.mirror()) as fleet:
                    serve_a_term(client, fleet, flags)
            except tidelock.Error as error:
                log.warning("%s", error)
                time.sleep(1)


if __name__ == "__main__":
    main()
