"""Runners, gangs, preemptors and an operator fight over one fleet of machines. ../audit/checker/history.go has their events."""
import itertools
import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import lab
from clients import NUMBERS, now
from interfaces import TTL, Http, Library, attempt
from onlookers import PREFIX, Onlookers
from servers import AUDIT

MACHINES = [f"{PREFIX}machine/{number:02}" for number in range(40)]
FEATS = ("acquire", "preempt", "gang", "hand-off", "adoption", "cordon", "overtaking")


class Fleet:
    def __init__(self, trial, gateways, recorders=(AUDIT, AUDIT)):
        self.trial, self.dice, self.stopping = trial, random.Random(trial.dice.random()), threading.Event()
        self.feats, self.grants, self.lifted_in_doubt = Counter(), set(), set()
        self.onlookers, self.reader, self.to_drain = Onlookers(trial), trial.servers.client(), itertools.cycle(MACHINES)
        for recorder in recorders:  # Their gangs overlap.
            trial.clients.record("cc-successors", [recorder, "record"], "--successors", "--seed", self.dice.randrange(1 << 30))
        turns = (*[self.run_a_task] * 4, *[self.run_a_job] * 3, self.drain, self.overtake)
        self.threads = [self.repeat(turn, Library(trial.servers.client()), Http(gateways)) for turn in turns]

    def repeat(self, turn, *interfaces):
        def take_turn():
            time.sleep(self.dice.uniform(0, 0.1))
            turn(*self.dice.sample(interfaces, 2))
        return self.trial.repeat(take_turn, self.stopping)

    def run_a_task(self, own, other):
        name, sent, preempts = self.dice.choice(MACHINES), now(), self.dice.random() < 0.25
        if held := own.preempt(name, 2) if preempts else own.acquire(name, self.dice.choice((0, 0.5))):
            self.feats[own.label, "preempt" if preempts else "acquire"] += 1
            if self.dice.random() < 0.5:
                self.trial.add("admitted", sent, name=name, token=held.token)
                self.finish(own, name, held, {})
            elif held := self.restart(own, other, name, held, {}):
                self.finish(other, name, held, {})

    def run_a_job(self, own, other):
        """Some gangs take several requests."""
        dice, name = self.dice, f"{PREFIX}job/{next(NUMBERS)}"
        names = dice.sample(MACHINES, dice.randint(2, 6)) + [f"{name}/{part}" for part in range(dice.choice((0, 0, 0, 150)))]
        held, sent = own.acquire(name), now()
        if not (members := held and own.acquire_gang(held, names, dice.choice((0, 0.8, 0.8)))):
            return held and own.release(held)
        self.feats[own.label, "gang"] += 1
        self.note_gang(name, held, names, members)
        for machine in members.keys() & MACHINES:
            self.trial.add("admitted", sent, name=machine, token=members[machine])
        if dice.random() < 0.6:
            return self.finish(own, name, held, members)
        if held := self.restart(own, other, name, held, members):
            if members := other.gang(name, held):
                self.note_gang(name, held, names, members)
            self.finish(other, name, held, members or {})
        return None

    def note_gang(self, name, held, names, members):
        self.trial.add("gang", name=name, token=held.token, holder_count=len(names),
                       holders=[{"token": members.get(each, 0)} for each in names])

    def believe(self, own, name, held, members, to_the_end):
        since, tokens = now(), {name: held.token} | members
        self.grants.update(tokens.items())
        time.sleep(self.dice.uniform(0.005, 0.1))
        if to_the_end:
            own.abandon(held)
        if since < (until := held.until if to_the_end else min(held.until, now())):
            for each in tokens.keys() & {name, *MACHINES}:
                self.trial.add("belief", since, ended=until, name=each, client=own.label, token=tokens[each], limit=1)

    def restart(self, own, other, name, held, members):
        """The holder hands off, or hangs while it believes. Gives its successor's lease."""
        hands_off = self.dice.random() < 0.6
        self.trial.expect("savedHandlesOnlyAdopt", not other.release_saved(held), f"{other.label} ended {name} with a saved handle")
        self.believe(own, name, held, members, to_the_end=not hands_off)
        if hands_off:
            self.trial.add("hand_off", name=name, presented=held.token)
            own.hand_off(held)
        sent = now()
        if adopted := other.adopt(held):
            self.feats[other.label, "hand-off" if adopted.token == held.token else "adoption"] += 1
            self.trial.add("adopted", sent, name=name, presented=held.token, token=adopted.token)
            if adopted.token != held.token:
                self.try_old_tokens(other, name, held, members)
        return adopted

    def finish(self, own, name, held, members):
        dies, value = self.dice.random() < 0.1, f"value.{next(NUMBERS)}"
        self.believe(own, name, held, members, to_the_end=dies)
        if dies:
            return
        if own.set_value(held, value) and (info := attempt(self.reader.get, name)):
            self.trial.add("value_read", name=name, presented=held.token, value=value,
                           holders=[{"token": each.token, "value": each.value.decode()} for each in info.holders])
        if own.release(held):
            self.try_old_tokens(own, name, held, members)

    def try_old_tokens(self, own, name, held, members):
        name, token = self.dice.choice([*members.items()] or [(name, held.token)])
        self.trial.add("gave_up", name=name, presented=token)
        if members and (validity := attempt(self.reader.validate, name, token)) is not None:
            self.trial.add("member_after", name=name, presented=token, token=token if validity else 0)
        sent = now()
        if own.acquire(f"{PREFIX}if/{next(NUMBERS)}", if_held=(name, token)):
            self.trial.add("conditional", sent, name=name, presented=token)

    def drain(self, own, other):
        """An `uncordon` that failed may yet take effect, so later cordons of that name prove nothing."""
        name = next(self.to_drain)
        if own.set_cordon(name, True) and name not in self.lifted_in_doubt:
            self.feats[own.label, "cordon"] += 1
            with self.trial.span("cordoned", name=name):
                sent = now()
                if held := other.acquire(name, 0.3):
                    self.trial.add("admitted", sent, name=name, token=held.token)
        if not own.set_cordon(name, False):
            self.lifted_in_doubt.add(name)

    def overtake(self, own, other):
        """A waiter is first in line. The holder releases only once a preemptor has revoked it."""
        def claim(interface, call):
            if held := call(name, 20, ttl=30):
                interface.release(held)
            return held
        name = f"{PREFIX}line/{next(NUMBERS)}"
        if not (victim := attempt(self.reader.acquire, name, ttl=30)):
            return
        with ThreadPoolExecutor() as pool:
            waiter = pool.submit(claim, other, other.acquire)
            lab.within(3, lambda: self.reader.get(name).waiter_count)
            preemptor = pool.submit(claim, own, own.preempt)
            revoked = lab.within(3, lambda: any(each.revoked for each in self.reader.get(name).holders))
            attempt(victim.release)
        if revoked and (first := preemptor.result()) and (second := waiter.result()):
            self.feats[own.label, "overtaking"] += 1
            self.trial.expect("preemptorsComeFirst", first.token < second.token, f"{name}: a waiter got {second.token}, before {first.token}")

    def run_an_old_script(self):
        """With the previous release's command."""
        name, sent = self.dice.choice(MACHINES), now()
        run = self.trial.servers.cli("acquire", name, "--ttl", f"{TTL}s", "--json", program=self.trial.servers.old)
        if run.returncode == 0:
            token, until = json.loads(run.stdout)["token"], sent + TTL * 980_000_000
            self.feats["old", "acquire"] += 1
            self.trial.add("admitted", sent, name=name, token=token)
            if (since := now()) < until:
                self.trial.add("belief", since, ended=until, name=name, client="old-shell", token=token, limit=1)
        time.sleep(0.2)

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join(60)
            self.trial.expect("clientsExit", not thread.is_alive(), "a scheduler's call never ended")
        print("fleet:", ", ".join(f"{count} {who} {feat}" for (who, feat), count in sorted(self.feats.items())), flush=True)
        self.onlookers.judge(self.grants)
        missing = [each for each in itertools.product((Library.label, Http.label), FEATS) if not self.feats[each]]
        self.trial.expect("everyOperationRan", not missing, f"these never succeeded: {missing}")
