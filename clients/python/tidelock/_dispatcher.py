"""The rules of docs/protocol.md for retries and overload, without a socket, a loop or a clock."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import islice

from ._calls import Advice, Answer, Call, Certificate, Deferral, Deferred, Preamble, Route, ToClient
from ._codec import decode, decode_each, encode
from ._frontend_list import Address, FrontendList, KnownFrontends
from ._messages import Result, YourTurn
from ._pacing import MAX_DEFERRAL, MICROSECOND, NEVER, SECOND, SHORTEST_SILENCE, Pacing
from ._seal import MAX_MESSAGES

_MAX_CALLS_OUT = 1024  # The rest wait here, where waiting costs nothing.


@dataclass
class _Pending:
    message: bytes
    on_answer: Callable[[Result], None]
    first_sent: int = NEVER
    due_at: int = NEVER  # Of the next copy.
    early: bool = False  # The next copy comes before any backoff, so it needs budget.


@dataclass(frozen=True)
class Refusal:
    """A frontend's reason for not taking a call, or for holding it back."""

    reason: Deferred
    at: int


class Dispatcher:
    """Sends each call to one frontend until the call has an answer that is proven saved.

    The frontend deals with failovers and with losses behind it, so a call is sent again only when
    the frontend has neither answered nor deferred it in time. After any other method the host calls
    `advance`, and again at the time which `advance` returns. Times are in nanoseconds.
    """

    def __init__(
        self,
        replicas: int,
        known: KnownFrontends,
        random: Callable[[], int],
        send: Callable[[Address | None, bytes], None],
        on_turn: Callable[[int], None],
    ) -> None:
        self.last_refusal: Refusal | None = None
        self._replicas, self._random, self._send, self._on_turn = replicas, random, send, on_turn
        self._pacing, self._frontends = Pacing(), FrontendList(known, random())
        self._out: dict[int, _Pending] = {}  # Sent since the last start_over. Oldest first.
        self._unsent: dict[int, _Pending] = {}
        self._last_call = 0
        self._origin = NEVER  # Of our timestamps, from the first datagram on.
        self._sent_at = self._latest_echo = -NEVER
        self._move_at = NEVER  # Set by a retry, and cleared when a frontend is heard.
        self._probing = False  # We have moved, and have heard nothing since.

    def call(self, body: bytes, on_answer: Callable[[Result], None]) -> int:
        """Returns the new call's id. `on_answer` runs inside `receive`, at most once."""
        id = self._last_call = self._last_call + 1
        self._unsent[id] = _Pending(encode(Call(id, body)), on_answer)
        return id

    def remove(self, id: int) -> _Pending | None:
        """Gives None if the call has ended. Otherwise a copy of the call may still arrive."""
        return self._out.pop(id, None) or self._unsent.pop(id, None)

    def sent_before(self, time: int) -> list[int]:
        return [id for id, call in self._out.items() if call.first_sent < time]

    def start_over(self) -> None:
        """Sends every call afresh. Until the end of a handshake, no frontend could read them."""
        self._out, self._unsent = {}, self._out | self._unsent
        self._move_at, self._probing = NEVER, False

    def set_known(self, known: KnownFrontends) -> None:
        """Takes the frontends' present addresses. Calls that had nowhere to go are sent at once."""
        if self._frontends.current is None:
            self.start_over()
        self._frontends.set_known(known)

    # Receiving.

    def receive(self, messages: bytes, now: int) -> None:
        """Takes the plaintext of a datagram."""
        echo, newest, proven = None, False, False
        for message in decode_each(ToClient, messages):
            match message:
                # An echo may be a little ahead of our clock, if the frontend's clock runs fast.
                case Advice() if (at := self._origin + message.echo * MICROSECOND) <= now + SECOND:
                    echo, newest = min(at, now), self._on_advice(at, message.wait, now)
                case Route() if newest:
                    self._frontends.follow(message)  # Rule 8.
                case Deferral() if echo is not None:
                    self._on_deferral(message, echo, now)
                case Certificate():
                    proven = message.proves_saved(self._replicas)
                case Answer() if proven:
                    self._on_answer(message)

    def _on_advice(self, echo: int, wait_micros: int, now: int) -> bool:
        """Rule 2. A replayed datagram has an old echo, so it cannot keep us at a dead frontend."""
        if echo <= self._latest_echo:
            return False
        self._latest_echo, self._move_at, self._probing = min(echo, now), NEVER, False
        self._pacing.on_advice(now - self._latest_echo, wait_micros * MICROSECOND)
        return True

    def _on_deferral(self, deferral: Deferral, echo: int, now: int) -> None:
        """Rule 6."""
        if call := self._out.get(deferral.call):
            until = echo + min(deferral.delay * MICROSECOND, MAX_DEFERRAL) + self._pacing.margin
            call.due_at, call.early = max(call.due_at, until), False
            if deferral.reason is not Deferred.IN_PROGRESS:
                self.last_refusal = Refusal(deferral.reason, now)

    def _on_answer(self, answer: Answer) -> None:
        if answer.call == 0:
            if notice := decode(YourTurn, answer.body):
                self._on_turn(notice.place)
        elif (result := decode(Result, answer.body)) is not None and (
            call := self.remove(answer.call)
        ):
            call.on_answer(result)

    # Sending.

    def advance(self, now: int) -> int:
        """Sends all that is due, in as few datagrams as it can, and says when more will be."""
        if not self._out and not self._unsent:
            self.start_over()
            return NEVER
        if now >= self._move_at:
            self._probe_next_frontend(now)
        elif now >= self._next_send() and (calls := self._take_due(now) + self._take_new(now)):
            self._transmit(calls, now)
        return min(self._next_send(), self._move_at)

    def _next_send(self) -> int:
        """Rule 3."""
        if self._probing:
            return NEVER
        if not self._out:
            return -NEVER
        spaced = self._sent_at + self._pacing.spacing
        if self._unsent and len(self._out) < _MAX_CALLS_OUT:
            return spaced
        return max(spaced, min(call.due_at for call in self._out.values()))

    def _take_new(self, now: int) -> list[_Pending]:
        """Rule 4."""
        ids = list(islice(self._unsent, _MAX_CALLS_OUT - len(self._out)))
        new = [self._put_out(id, now) for id in ids]
        for call in new:
            self._pacing.earn()
            call.early, call.due_at = True, now + self._pacing.timeout
        return new

    def _take_due(self, now: int) -> list[_Pending]:
        """Rule 5. A live frontend replies to a retry in time, so a retry starts rule 7's clock."""
        retries, random = [], self._random()  # One for all, so that retries stay together.
        for call in self._out.values():
            if call.due_at > now:
                continue
            call.due_at = now + self._pacing.backoff(now - call.first_sent, random)
            if not call.early or self._pacing.try_spend():
                retries.append(call)
                self._move_at = min(self._move_at, max(call.due_at, now + SHORTEST_SILENCE))
            call.early = False
        return retries

    def _probe_next_frontend(self, now: int) -> None:
        """Rule 7. An outage costs one datagram for each backoff, however many calls pile up."""
        waited = now - next((call.first_sent for call in self._out.values()), now)
        self._frontends.move_on(now)
        backoff = self._pacing.backoff(waited, self._random())
        self._probing, self._move_at = True, now + max(backoff, SHORTEST_SILENCE)
        oldest, room = [], MAX_MESSAGES - len(self._preamble(now))
        for id, call in (self._out | self._unsent).items():
            if (room := room - len(call.message)) < 0:
                break
            if id in self._unsent:
                self._put_out(id, now)
            call.early, call.due_at = False, self._move_at
            oldest.append(call)
        self._transmit(oldest, now)

    def _put_out(self, id: int, now: int) -> _Pending:
        call = self._out[id] = self._unsent.pop(id)
        call.first_sent = now
        return call

    def _preamble(self, now: int) -> bytes:
        """Rule 1."""
        self._origin = min(self._origin, now)
        timestamp, wait = (now - self._origin) // MICROSECOND, self._pacing.wait // MICROSECOND
        return encode(Preamble(timestamp, wait, self._frontends.route_digest(now)))

    def _transmit(self, calls: Iterable[_Pending], now: int) -> None:
        datagram = preamble = self._preamble(now)
        for call in calls:
            if len(datagram) + len(call.message) > MAX_MESSAGES:
                self._send(self._frontends.current, datagram)
                datagram = preamble
            datagram += call.message
        self._send(self._frontends.current, datagram)
        self._sent_at = now
