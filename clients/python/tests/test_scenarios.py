"""Plays tests/clients/scenarios.txt, as the C++ and Go clients do."""

import re
from collections.abc import Iterator
from ipaddress import ip_address
from itertools import groupby

import pytest
from support import ROOT

from tidelock import _calls as c
from tidelock._codec import Opaque, decode_each, encode
from tidelock._dispatcher import Dispatcher
from tidelock._frontend_list import Address, KnownFrontends
from tidelock._messages import Get, Released
from tidelock._pacing import MICROSECOND, NEVER, SECOND

TEXT = re.sub("#.*", "", (ROOT / "tests/clients/scenarios.txt").read_text())
SCENARIOS = [scenario.strip().splitlines() for scenario in TEXT.split("\nscenario ")[1:]]
assert SCENARIOS

START, HOST = 3_600_000 * SECOND, "10.0.0.1"
VIEW = c.View(0, 0, Opaque(0))
PROOF = c.Certificate(VIEW, 0, [c.Vote(replica, VIEW, 0, Opaque(0)) for replica in (0, 1)])


def micros(millis: str) -> int:
    return round(float(millis) * 1000)


def in_millis(micros: int) -> str:
    return f"{micros / 1000:.12g}"


class Arguments(dict[str, str]):
    def numbers(self, key: str) -> list[int]:
        return [int(text) for text in self.get(key, "").split(",") if text]

    def frontends(self, key: str) -> list[Address]:
        return [(HOST, port) for port in self.numbers(key)]

    def endpoints(self, key: str) -> list[c.Endpoint]:
        return [c.Endpoint(ip_address(HOST).packed, port) for port in self.numbers(key)]

    def messages(self) -> Iterator[c.ToClient]:
        if "echo" in self:
            yield c.Advice(micros(self["echo"]), micros(self["wait"]))
        if "route" in self:
            yield c.Route(int(self["route"]), self.endpoints("sender")[0], self.endpoints("via"))
        for id in self.numbers("defer"):
            yield c.Deferral(id, c.Deferred(int(self["reason"])), micros(self["delay"]))
        for id in self.numbers("answer"):
            yield from (PROOF, c.Answer(id, encode(Released())))


class Player:
    """Gives a dispatcher the inputs of one scenario, and writes down inputs and outputs."""

    dispatcher: Dispatcher

    def __init__(self) -> None:
        self.random, self.now, self.next = 512, START, NEVER
        self.transcript: list[str] = []

    def play(self, time: str, verb: str, *words: str) -> None:
        at = START + micros(time) * MICROSECOND
        while self.next < at:
            self.now = self.next
            self.next = self.dispatcher.advance(self.now)
        self.now = at
        self.transcript.append(" ".join([time, verb, *words]))
        args = Arguments(word.split("=") for word in words)
        match verb:
            case "random":
                self.random = int(args["value"])
            case "open":
                known = KnownFrontends(args.frontends("proxies"), args.frontends("sequencers"))
                self.dispatcher = Dispatcher(3, known, lambda: self.random, self.send, print)
            case "call":
                for _ in range(int(args.get("count", 1))):
                    self.call(Get("n" * int(args.get("size", 1))))
            case "cancel":
                self.dispatcher.remove(int(args["call"]))
            case "welcome":
                self.dispatcher.start_over()
            case "receive":
                self.dispatcher.receive(b"".join(map(encode, args.messages())), at)
                if (refusal := self.dispatcher.last_refusal) and refusal.at == at:
                    self.output(f"refused reason={refusal.reason}")
        if hasattr(self, "dispatcher"):
            self.next = self.dispatcher.advance(at)

    def call(self, request: Get) -> None:
        def on_answer(_: object) -> None:
            self.output(f"answered call={id}")

        id = self.dispatcher.call(encode(request), on_answer)

    def send(self, to: Address | None, datagram: bytes) -> None:
        assert to
        head, *calls = decode_each(c.ToFrontend, datagram)
        runs = []
        for _, run in groupby(enumerate(calls), lambda pair: pair[1].id - pair[0]):
            first, *rest = (call.id for _, call in run)
            runs.append(f"{first}-{rest[-1]}" if rest else f"{first}")
        self.output(
            f"send to={to[1]} timestamp={in_millis(head.timestamp)} wait={in_millis(head.wait)} "
            f"route={head.route} calls={','.join(runs)}"
        )

    def output(self, text: str) -> None:
        self.transcript.append(f"{in_millis((self.now - START) // MICROSECOND)} -> {text}")


@pytest.mark.parametrize("lines", SCENARIOS, ids=lambda lines: lines[0])
def test_scenario(lines: list[str]) -> None:
    player = Player()
    for line in lines[1:]:
        if "->" not in line:
            player.play(*line.split())
    assert player.transcript == [" ".join(line.split()) for line in lines[1:]]
