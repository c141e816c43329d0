import asyncio
import contextlib
import math
import os
import secrets
import socket
from dataclasses import dataclass

from . import errors
from ._calls import Answer, Call, Certificate, Refusal, Refused, ToClient
from ._clock import now
from ._codec import decode, decode_each, encode
from ._config import Config, check
from ._key_follower import KeyFollower
from ._messages import Failed, Reason, Request, Result, Write, YourTurn, is_urgent
from ._resolver import Address, Resolver, family_of
from ._retry import RetryPolicy, jittered
from ._seal import MAX_DATAGRAM, MAX_MESSAGES, Channel

_MAX_REQUEST = 1200
_DATAGRAMS_AT_ONCE = 64
_BENEFIT_OF_THE_DOUBT = 0.3  # For a real sequencer to contradict a forged rejection.


@dataclass
class _Pending:
    message: bytes
    answer: asyncio.Future[Result | None]
    urgent: bool
    out: bool = False  # It has been sent since the last start over.
    began: float = math.inf  # When it was first sent.
    first_delay: float = 0
    last_sent: float = math.inf
    retry_at: float = math.inf
    retried_at: float = -math.inf


class Connection:
    """Sends each call until it has an answer that is proven saved, to the active sequencer."""

    def __init__(self, config: Config) -> None:
        self.waiters: dict[int, asyncio.Event] = {}  # By place; set when its turn has come.
        self.closed = False
        self._config, names = config, check(config)
        self._key_file = KeyFollower(config.key_file)
        self._channel = Channel(self._key_file.key, secrets.token_bytes(32), secrets.randbits(63))
        self._rejected_by: set[Address] = set()  # Once welcomed, only these get a hello.
        self._loop, self._pid = asyncio.get_running_loop(), os.getpid()
        self._policy = RetryPolicy()
        self._calls: dict[int, _Pending] = {}  # Oldest first.
        self._last_call = self._newest_slot = 0
        self._active: Address = ("", 0)  # The one that brought the newest slot.
        self._last_heard = -math.inf  # From the active sequencer, with proof.
        self._sign_of_life = self._over_rate_at = -math.inf
        self._spoke_at = -math.inf  # Forgotten after news that calls for sending at once.
        self._retry_at = math.inf  # Nothing is sent again before this.
        self._alarm: asyncio.Handle | None = None
        # While nobody answers, datagrams go to every sequencer, and only one call is retried.
        # So an outage costs the same however many calls pile up.
        self._probing = False

        self._socket = self._open_socket(socket.AF_INET)
        self._sequencers: list[Address] = []  # Every address that their names have now.
        self._resolver = Resolver(names, self._follow_addresses)
        self._follow_addresses()

    def _open_socket(self, family: socket.AddressFamily) -> socket.socket:
        opened = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._loop.add_reader(opened, self._on_readable)
        return opened

    def _follow_addresses(self) -> None:
        self._sequencers = self._resolver.addresses
        if not self._sequencers or self._active in self._sequencers:
            return
        if self._socket.family not in map(family_of, self._sequencers):
            old, self._socket = self._socket, self._open_socket(family_of(self._sequencers[0]))
            self._loop.remove_reader(old)
            old.close()
        self._start_over(self._sequencers[0])

    def close(self) -> None:
        self.closed = True
        self._key_file.stop()
        self._resolver.stop()
        self._loop.remove_reader(self._socket)
        self._socket.close()
        for id in list(self._calls):
            self._end(id, None)

    @property
    def inherited(self) -> bool:
        """Is this a forked child of the process that made it?"""
        return os.getpid() != self._pid

    def require_same_process(self) -> None:
        if self.inherited:  # A copy would repeat its parent's nonces.
            raise RuntimeError("a Tidelock client does not survive a fork; make a new one")

    async def call(self, request: Request) -> Result | None:
        """None if the client is rejected or closed. If it is cancelled, a copy may still arrive."""
        self.require_same_process()
        try:
            body = encode(request)
        except (ValueError, OverflowError):
            return Failed(Reason.INVALID, "a time, limit or token is negative or far too large")
        if len(body) > _MAX_REQUEST:
            return Failed(
                Reason.INVALID,
                f"the request is {len(body)} bytes long; a name may have 255, a value 256, and "
                "names taken together 700",
            )
        if self.closed:
            return None
        id = self._last_call = self._last_call + 1
        urgent = isinstance(request, Write) and is_urgent(request.operation)
        call = self._calls[id] = _Pending(
            encode(Call(id, body)), self._loop.create_future(), urgent
        )
        self._advance_in(0)
        try:
            return await call.answer
        finally:
            self._calls.pop(id, None)

    def congested(self) -> bool:
        """Are answers so late that more calls would only wait somewhere else?"""
        wait = self._wait_of(self._oldest, now()) if self._calls else (0, False)
        return self._policy.pause(*wait) > 0

    def silence(self, *, may_have_effect: bool) -> errors.Error:
        """Explains a call that had no result."""
        cause = f"no answer in time from {self._resolver.describe()}"
        cause += "; see `tidelock status`"
        if self._rejected:
            return errors.RejectedError(self._channel.complaint)
        if now() - self._over_rate_at < self._config.retry_for:
            cause = "this client, or its principal, is over its rate; see `tidelock principals`"
        cause = "the client is closed" if self.closed else self._channel.complaint or cause
        if may_have_effect:
            return errors.UnknownError(f"the request may or may not have taken effect: {cause}")
        return errors.NotExecutedError(f"nothing was done: {cause}")

    @property
    def _rejected(self) -> bool:
        return bool(self._channel.complaint) and not self._channel.connected

    @property
    def _oldest(self) -> _Pending:
        return next(iter(self._calls.values()))

    def _wait_of(self, call: _Pending, until: float) -> tuple[float, bool]:
        return max(until - call.began, 0), self._sign_of_life <= call.began

    def _end(self, id: int, result: Result | None) -> None:
        if not (answer := self._calls.pop(id).answer).cancelled():
            answer.set_result(result)

    # Sending.

    def _advance_in(self, delay: float) -> None:
        if self._alarm:
            self._alarm.cancel()
        self._alarm = self._loop.call_later(delay, self._advance)

    def _speak_at_once(self) -> None:
        self._spoke_at = -math.inf
        self._advance_in(0)

    def _advance(self) -> None:
        """Sends all that is due, in as few datagrams as it can."""
        self.require_same_process()
        self._reload_key()
        if self._rejected:
            for id, call in list(self._calls.items()):
                if now() - call.began > _BENEFIT_OF_THE_DOUBT:
                    self._end(id, None)
        if not self._calls:
            self._probing, self._retry_at = False, math.inf
            return
        at, spoke_at = now(), self._spoke_at
        if self._oldest.began <= spoke_at:
            resume_at = spoke_at + self._policy.pause(*self._wait_of(self._oldest, spoke_at))
            if at < resume_at:
                return self._advance_in(resume_at - at)
        messages = b""
        for call in self._retries(at) + self._first_tries(at):
            if len(messages) + len(call.message) > MAX_MESSAGES:
                self._send(messages, at)
                messages = b""
            messages, call.last_sent = messages + call.message, at
        if messages:
            self._send(messages, at)
        self._advance_in(self._retry_at - now())

    def _reload_key(self) -> None:
        if (key := self._key_file.key) != self._channel.key:
            self._channel.rekey(key)

    def _first_tries(self, at: float) -> list[_Pending]:
        due, delay = [call for call in self._calls.values() if not call.out], self._policy.first
        for call in due:
            call.out, call.began, call.first_delay = True, min(call.began, at), delay
            call.retry_at, call.retried_at = at + delay, -math.inf
        if due and not self._probing:
            self._retry_at = min(self._retry_at, at + delay)
        return due

    def _retries(self, at: float) -> list[_Pending]:
        def next_try(call: _Pending) -> float:
            return at + jittered(self._policy.later(*self._wait_of(call, at)))

        if at < self._retry_at:
            return []
        oldest, out = self._oldest, [call for call in self._calls.values() if call.out]
        if self._probing or (oldest.retry_at <= at and oldest.retried_at > self._last_heard):
            self._probing, self._retry_at = True, next_try(oldest)
            # The oldest may be in a long queue that an urgent one would pass, had it not been lost.
            return ([call for call in out if call.urgent] or out)[:1]
        due = [call for call in out if call.retry_at <= at]
        for call in due:
            call.retried_at, call.retry_at = at, next_try(call)
        self._retry_at = min((call.retry_at for call in out), default=math.inf)
        return due

    def _send(self, messages: bytes, at: float) -> None:
        self._spoke_at = at
        for sequencer in self._sequencers:
            if self._probing or sequencer == self._active:
                self._send_to(sequencer, messages)

    def _send_to(self, to: Address, messages: bytes) -> None:
        with contextlib.suppress(OSError):  # Then it is like one that is lost.
            if not self._channel.welcomed or to in self._rejected_by:
                self._socket.sendto(self._channel.hello(), to)
            if self._channel.ready:
                self._socket.sendto(self._channel.seal(messages), to)

    # Receiving.

    def _on_readable(self) -> None:
        with contextlib.suppress(BlockingIOError):
            for _ in range(_DATAGRAMS_AT_ONCE):
                datagram, source = self._socket.recvfrom(MAX_DATAGRAM)
                if source[:2] not in self._sequencers:
                    continue
                if hello := self._channel.answer_challenge(datagram):
                    with contextlib.suppress(OSError):  # Then it is like one that is lost.
                        self._socket.sendto(hello, source)
                    continue
                wanted_hello = self._channel.wants_hello
                if messages := self._channel.open(datagram):
                    self._rejected_by.discard(source[:2])
                    self._on_messages(source[:2], messages)
                elif wanted_hello and not self._channel.wants_hello:
                    self._rejected_by.discard(source[:2])
                    self._start_over(source[:2])
                elif self._channel.complaint:
                    self._rejected_by.add(source[:2])

    def _on_messages(self, source: Address, messages: bytes) -> None:
        self._sign_of_life, proven = now(), False
        for message in decode_each(ToClient, messages):
            if isinstance(message, Certificate):
                if proven := message.proves_saved(self._config.replicas):
                    self._on_saved(source, message.slot)
            elif isinstance(message, Answer) and proven:
                self._on_answer(message)
            elif isinstance(message, Refusal) and source == self._active:
                self._on_refusal(message)

    def _on_saved(self, source: Address, slot: int) -> None:
        if source != self._active and slot <= self._newest_slot:
            return  # An old answer from a deposed sequencer is good, but no reason to go back.
        self._newest_slot, self._last_heard = max(self._newest_slot, slot), now()
        if source != self._active:
            self._start_over(source)
        elif self._probing:
            # A stall is over. The answers to the other calls are probably just behind this one.
            self._probing, self._retry_at = False, now() + self._policy.first
            self._speak_at_once()

    def _start_over(self, sequencer: Address) -> None:
        """Sends every call afresh to a sequencer that probably has none of them."""
        self._active, self._probing, self._retry_at = sequencer, False, math.inf
        for call in self._calls.values():
            call.out = False
        self._speak_at_once()

    def _on_answer(self, answer: Answer) -> None:
        if answer.call == 0:
            if (notice := decode(YourTurn, answer.body)) and notice.place in self.waiters:
                self.waiters[notice.place].set()
        elif answer.call in self._calls and (result := decode(Result, answer.body)) is not None:
            call = self._calls[answer.call]
            self._end(answer.call, result)
            if call.began < math.inf:
                self._learn_from(call, now())

    def _learn_from(self, answered: _Pending, at: float) -> None:
        self._policy.record(at - answered.began, at - answered.last_sent, answered.first_delay)
        if not self._calls:
            return
        # If a call that was sent later has been answered, the oldest was probably lost, not queued.
        if (oldest := self._oldest).out and oldest.last_sent < answered.began:
            oldest.retry_at = min(oldest.retry_at, at + self._policy.first)
            self._retry_at = min(self._retry_at, oldest.retry_at)
        self._advance_in(0)  # A pause may be over, too.

    def _on_refusal(self, refusal: Refusal) -> None:
        if not (call := self._calls.get(refusal.call)) or not call.out:
            return
        if refusal.reason is Refused.OVER_RATE:
            self._over_rate_at = now()
        if refusal.reason is not Refused.BY_STANDBY:
            call.retry_at = now() + jittered(self._policy.when_overloaded(now() - call.began))
            if self._probing:
                self._retry_at = call.retry_at
        elif not self._probing:
            self._probing, self._retry_at = True, now()
            self._speak_at_once()
