"""Plays tests/clients/scenarios.txt, as the C++ and Go clients do."""

import re
from collections.abc import Iterator
from ipaddress import ip_address
from itertools import groupby

import pytest
from support import ROOT

from tidelock import _calls as c
from tidelock._clock import MICROSECOND, NEVER, SECOND
from tidelock._codec import Opaque, decode_each, encode
from tidelock._dispatcher import Dispatcher
from tidelock._frontend_list import Address, FrontendList, KnownFrontends
from tidelock._messages import Get, Released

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
        self.now, self.next = START, NEVER
        self.transcript: list[str] = []

    def play(self, time: str, verb: str, *words: str) -> None:
        at = START + micros(time) * MICROSECOND
        while self.next < at and verb != "wake":
            self.now = self.next
            self.next = self.dispatcher.advance(self.now)
        self.now = at
        self.transcript.append(" ".join([time, verb, *words]))
        args = Arguments(word.split("=") for word in words)
        match verb:
            case "open":
                known = KnownFrontends(args.frontends("proxies"), args.frontends("sequencers"))
                frontends = FrontendList(known, int(args.get("random", 0)))
                self.dispatcher = Dispatcher(3, frontends, self.send, print)
            case "call":
                for _ in range(int(args.get("count", 1))):
                    self.call(Get("n" * int(args.get("size", 1))), "urgent" in args)
            case "cancel":
                self.dispatcher.remove(int(args["call"]))
            case "welcome":
                self.dispatcher.start_over()
            case "receive":
                source = HOST, int(args.get("from", 0))
                self.dispatcher.receive(b"".join(map(encode, args.messages())), source, at)
                if (refusal := self.dispatcher.last_refusal) and refusal.at == at:
                    self.output(f"refused reason={refusal.reason}")
        if hasattr(self, "dispatcher"):
            self.next = self.dispatcher.advance(at)

    def call(self, request: Get, urgent: bool) -> None:
        def on_answer(_: object) -> None:
            self.output(f"answered call={id}")

        id = self.dispatcher.call(encode(request), urgent, on_answer)

    def send(self, to: Address | None, datagram: bytes) -> None:
        assert to
        head, *calls = decode_each(c.ToFrontend, datagram)
        runs = []
        for _, run in groupby(enumerate(calls), lambda c: c[1] if c[1].urgent else c[1].id - c[0]):
            first, *rest = (f"{call.id}{'!' * call.urgent}" for _, call in run)
            runs.append(f"{first}-{rest[-1]}" if rest else first)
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
