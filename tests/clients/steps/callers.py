"""Every kind of caller, behind one interface.

A call is a line of words: "wait NAME", "some NAME...", "preempt NAME TOKEN", "adopt HANDLE" or
"redeem TICKET"; or, for the lease that the caller got last, "hand-off", "transfer", "gang NAME..."
or "free-gang NAME..."; or "put SPACE KEY SIZE" of an absent key, or "delete SPACE KEY REVISION".
Its answer is a failure's code, or "ok" and the ticket, or else the handle of that lease. The
programs named stepper read such lines, or "cancel", and print one answer for each call. Their
last two arguments are their Timeouts.
"""

import asyncio
import contextlib
import http.client
import json
import os
import queue
import re
import secrets
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import tidelock

PROGRAM = Path(os.environ["TIDELOCK_PROGRAM"])
TTL, WAIT = 120, 600  # In seconds. The steppers have the same.


class Timeouts(NamedTuple):
    """In seconds. The command and the gateway have one setting for both, and take the second."""

    retry_for: int
    resolve_for: int


class Caller:
    has_gateway = False

    def __init__(self, config: Path, timeouts: Timeouts, stack: contextlib.ExitStack) -> None:
        self.config, self.timeouts, self.stack = config, timeouts, stack
        self.answers: queue.Queue[str] = queue.Queue()

    def begin(self, *words: str) -> None:
        raise NotImplementedError

    def cancel(self) -> None:
        raise NotImplementedError

    def spawn(self, *words: str | Path, **variables: str) -> "subprocess.Popen[str]":
        process = self.stack.enter_context(
            subprocess.Popen(
                words,
                env=os.environ | {"TIDELOCK_CONFIG": str(self.config)} | variables,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL if words[0] == PROGRAM else None,
                text=True,
            )
        )
        self.stack.callback(process.kill)
        return process

    def start_gateway(self) -> tuple[str, int]:
        address = ".".join(["127", *(str(1 + secrets.randbelow(254)) for _ in range(3))]), 7481
        self.has_gateway = True
        gateway = self.spawn(
            PROGRAM,
            "gateway",
            "--listen={}:{}".format(*address),
            "--threads=1",
            "--max-connections=100",
            f"--timeout={self.timeouts.resolve_for}s",
        )
        while gateway.poll() is None:
            with contextlib.suppress(ConnectionError), socket.create_connection(address):
                return address
            time.sleep(0.02)
        raise AssertionError("the gateway has exited")

    def in_background(self, work: Callable[[], None]) -> None:
        threading.Thread(target=work, daemon=True).start()


class Stepper(Caller):
    def start(self, *words: str | Path, **variables: str) -> "Stepper":
        self._process = self.spawn(*words, *map(str, self.timeouts), **variables)
        assert self._process.stdout
        output = os.fdopen(os.dup(self._process.stdout.fileno()))

        def listen() -> None:
            with output:
                for line in output:
                    self.answers.put(line.strip())
            self.answers.put("exited")

        self.in_background(listen)
        return self

    def start_java(self) -> "Stepper":
        return self.start(
            *"java -XX:TieredStopAtLevel=1 -XX:-UsePerfData -XX:+UseSerialGC".split(),
            "tidelock.Stepper",
            "http://{}:{}".format(*self.start_gateway()),
            TIDELOCK_KEY=str(tidelock.Config.load(self.config).key_file),
        )

    def begin(self, *words: str) -> None:
        print(*words, file=self._process.stdin, flush=True)

    def cancel(self) -> None:
        self.begin("cancel")


class Python(Caller):
    def __init__(self, config: Path, timeouts: Timeouts, stack: contextlib.ExitStack) -> None:
        super().__init__(config, timeouts, stack)
        opened = threading.Event()
        thread = threading.Thread(target=lambda: asyncio.run(self._live(opened)), daemon=True)
        thread.start()
        opened.wait()
        stack.callback(thread.join)
        stack.callback(self._loop.call_soon_threadsafe, self._over.set)

    async def _live(self, opened: threading.Event) -> None:
        config = tidelock.Config.load(self.config)
        config.retry_for, config.resolve_for = self.timeouts
        self._loop, self._over = asyncio.get_running_loop(), asyncio.Event()
        async with tidelock.AsyncClient(config) as self._client:
            opened.set()
            await self._over.wait()

    async def _call(self, call: str, *words: str) -> str:
        client = self._client
        match call:
            case "wait":
                self._lease = await client.acquire(words[0], ttl=TTL, wait=WAIT)
            case "some":
                (self._lease,) = await client.acquire_all(words, count=1, ttl=TTL)
            case "preempt":
                self._lease = await client.preempt(words[0], int(words[1]), ttl=TTL)
            case "adopt":
                self._lease = await client.adopt(tidelock.Handle.parse(words[0]))
            case "redeem":
                self._lease = await client.redeem(tidelock.Handle.parse(words[0]), ttl=TTL)
            case "transfer":
                return (await self._lease.transfer()).text()
            case "put":
                await client.space(words[0]).put(words[1], "v" * int(words[2]), if_revision=0)
            case "delete":
                await client.space(words[0]).delete(words[1], if_revision=int(words[2]))
            case "hand-off":
                await self._lease.hand_off()
            case _:
                await self._lease.acquire_gang(words, wait=WAIT if call == "gang" else 0)
        return self._lease.handle.text()

    def _tell(self, call: "asyncio.Task[str]") -> None:
        if call.cancelled():
            self.answers.put("unknown")
        elif error := call.exception():
            words = re.findall("[A-Z][a-z]*", type(error).__name__)
            self.answers.put("_".join(words[:-1]).lower())
        else:
            self.answers.put(f"ok {call.result()}")

    def begin(self, *words: str) -> None:
        def start() -> None:
            self._task = asyncio.create_task(self._call(*words))
            self._task.add_done_callback(self._tell)

        self._loop.call_soon_threadsafe(start)

    def cancel(self) -> None:
        self._loop.call_soon_threadsafe(lambda: self._task.cancel())


class Command(Caller):
    _handle = ""

    def begin(self, *words: str) -> None:
        call, *rest = words
        ttl, wait = f"--ttl={TTL}s", f"--wait={WAIT}s"
        arguments = {
            "wait": ["acquire", *rest, ttl, wait],
            "some": ["acquire-all", *rest, "--count=1", ttl],
            "preempt": ["preempt", *rest[:1], "--token", *rest[1:], ttl],
            "adopt": ["adopt", *rest],
            "redeem": ["redeem", *rest, ttl],
            "gang": ["acquire-gang", self._handle, *rest, wait],
            "free-gang": ["acquire-gang", self._handle, *rest],
            "delete": ["delete-record", *rest[:2], "--if-revision", *rest[2:]],
        }.get(call, [call, self._handle])
        if call == "put":
            arguments = ["put-record", *rest[:2], "v" * int(rest[2]), "--if-revision=0"]
        self._process = process = self.spawn(
            PROGRAM, *arguments, "--json", f"--timeout={self.timeouts.resolve_for}s"
        )

        def listen() -> None:
            answer = json.loads(process.communicate()[0] or '{"code": "unknown"}')
            code = answer.get("code", "ok")
            self._handle = answer.get("handle", self._handle)
            exits = {"ok": [0], "not_executed": [3], "unknown": [4, -signal.SIGTERM]}
            if process.returncode not in exits.get(code, [1]):
                code += f"-but-exit-{process.returncode}"
            self.answers.put(f"{code} {answer.get('ticket', self._handle)}")

        self.in_background(listen)

    def cancel(self) -> None:
        self._process.send_signal(signal.SIGTERM)


class Http(Caller):
    """Does as docs/gateway.md says: it repeats a request, with its key, until it has an answer."""

    def __init__(self, config: Path, timeouts: Timeouts, stack: contextlib.ExitStack) -> None:
        super().__init__(config, timeouts, stack)
        self._address, self._handle = self.start_gateway(), ""
        self._bearer = Path(tidelock.Config.load(config).key_file).read_text().strip()
        self._unanswered: tuple[str, dict[str, Any], str] | None = None

    def _ask(self, path: str, **body: object) -> None:
        self._unanswered = path, body, f"{int(time.time())}-{secrets.token_hex(16)}"

    def _exchange(self) -> dict[str, Any]:
        assert self._unanswered
        path, body, key = self._unanswered
        headers = {"Authorization": f"Bearer {self._bearer}"}
        if path != "acquire-gang":
            headers["Idempotency-Key"] = key
        with contextlib.closing(http.client.HTTPConnection(*self._address)) as self._connection:
            self._connection.request("POST", f"/v1/{path}", json.dumps(body), headers)
            return dict(json.load(self._connection.getresponse()))

    def _call(self) -> None:
        try:
            while (answer := self._exchange()).get("code") == "unavailable" or (
                "retry_after_ms" in answer
            ):
                time.sleep(answer.get("retry_after_ms", 10) / 1000)
                if "ticket" in answer:
                    self._ask("adopt", ticket=answer["ticket"])
        except OSError:
            self.answers.put("unknown")
            return
        answer |= answer.get("leases", [{}])[0]
        self._unanswered, self._handle = None, answer.get("handle", self._handle)
        self.answers.put(f"{answer.get('code', 'ok')} {answer.get('ticket', self._handle)}")

    def begin(self, *words: str) -> None:
        match () if self._unanswered else words:
            case ("wait", name):
                self._ask("acquire", name=name, ttl_ms=TTL * 1000, wait_ms=WAIT * 1000)
            case ("some", *names):
                self._ask("acquire-all", names=names, count=1, ttl_ms=TTL * 1000)
            case ("preempt", name, token):
                self._ask("preempt", name=name, token=token, ttl_ms=TTL * 1000)
            case ("adopt", handle):
                self._ask("adopt", handle=handle)
            case ("redeem", ticket):
                self._ask("redeem", ticket=ticket, ttl_ms=TTL * 1000)
            case ("put", space, key, size):
                self._ask(
                    "put-record", space=space, key=key, value="v" * int(size), if_revision="0"
                )
            case ("delete", space, key, revision):
                self._ask("delete-record", space=space, key=key, if_revision=revision)
            case (call,):
                self._ask(call, handle=self._handle)
            case (call, *names):
                wait_ms = WAIT * 1000 if call == "gang" else 0
                self._ask("acquire-gang", handle=self._handle, names=names, wait_ms=wait_ms)
        self.in_background(self._call)

    def cancel(self) -> None:
        self._connection.sock.shutdown(socket.SHUT_RDWR)


class Kind(NamedTuple):
    make: Callable[[Path, Timeouts, contextlib.ExitStack], Caller]
    lacks: frozenset[str] = frozenset()


KINDS = {
    # A Pending cannot be cancelled. C can cancel the same code, and Python does so through C.
    "c++": Kind(
        lambda *given: Stepper(*given).start(PROGRAM.with_name("stepper")),
        frozenset({"cancel", "retry"}),
    ),
    "python": Kind(Python),
    "go": Kind(lambda *given: Stepper(*given).start(PROGRAM.with_name("go_stepper"))),
    # What a request with an idempotency key has won is kept for its retry.
    "gateway": Kind(Http, frozenset({"gives-back"})),
    "java": Kind(
        lambda *given: Stepper(*given).start_java(),
        frozenset({"gives-back", "gangs", "pools", "records"}),
    ),
    # A command that has exited can send nothing more, and its retry is another process.
    "command": Kind(Command, frozenset({"gives-back", "memory"})),
}
