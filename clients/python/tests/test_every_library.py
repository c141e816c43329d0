"""What the C++, Go and Python libraries do alike with their files, variables and addresses.

Each has a `holder` program. It finds the cluster through its environment, takes the lease that its
argument names, and renews it for each line of input. It prints "held" each time, or else its error.
"""

import contextlib
import functools
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

import pytest
from balancer import Balancer
from support import ROOT, address_of, eventually, patient

from tidelock import Client, Config

PROGRAM = Path(os.environ["TIDELOCK_PROGRAM"])
RUNNER = 4242  # A user, and a group.
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a file of root's")


def command(*words: str | Path) -> str:
    return subprocess.check_output([PROGRAM, *words], text=True, timeout=120)


def line_of(stream: IO[str] | None) -> str:
    assert stream
    return stream.readline().strip()


class Library:
    """One library's holder, with a folder that has a key and a configuration."""

    def __init__(self, words: list[str], stack: contextlib.ExitStack) -> None:
        self.words, self._stack = words, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.key = Path(shutil.copy(patient().key_file, self.folder / "client.key"))
        self.config, self.name = self.folder / "tidelock.toml", secrets.token_hex(8)
        self.config.write_text(
            f'client_key = "client.key"  # Zoë\'s\nreplicas = 5\n'
            f'proxies = [{{ client_address = "{patient().proxies[0]}" }}]\n',
            "utf-8",
        )

    def start(self, user: int | None = None, **variables: str | Path) -> str:
        if "TIDELOCK_ADDRESS" not in variables:
            variables["TIDELOCK_CONFIG"] = self.config
        inherited = {name: text for name, text in os.environ.items() if "TIDELOCK" not in name}
        pipes: dict[str, Any] = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        self.holder: subprocess.Popen[str] = self._stack.enter_context(
            subprocess.Popen(
                ["timeout", "100", *self.words, f"{self.name}/{secrets.token_hex(8)}"],
                env=inherited | {name: str(value) for name, value in variables.items()},
                user=user,
                group=user,
                cwd="/",
                text=True,
                **pipes,
            )
        )
        return line_of(self.holder.stdout)

    def renew(self) -> str:
        print(file=self.holder.stdin, flush=True)
        return line_of(self.holder.stdout)

    def add_principal(self, prefix: str) -> Path:
        command("add-principal", self.name, key := self.folder / "own.key", "--hold", prefix)
        return key

    def deliver_key(self, source: Path, mode: int) -> None:
        """As the kubelet does: by swapping a link."""
        copy = Path(shutil.copy(source, self.folder / secrets.token_hex(8)))
        copy.chmod(mode)
        (link := self.folder / "link").symlink_to(copy)
        link.rename(self.key)


@pytest.fixture(scope="module", params=["c++", "go", "python"])
def words(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> list[str]:
    if request.param == "c++":
        return [str(PROGRAM.with_name("holder"))]
    if request.param == "python":
        return [sys.executable, str(Path(__file__).with_name("holder.py"))]
    holder = str(tmp_path_factory.mktemp("go") / "holder")
    build = ["go", "build", "-buildvcs=false", "-o", holder, "./internal/holder"]
    subprocess.run(build, cwd=ROOT / "clients/go", check=True)
    return [holder]


@pytest.fixture
def library(words: list[str]) -> Iterator[Library]:
    with contextlib.ExitStack() as stack:
        yield Library(words, stack)


def test_the_key_variable_replaces_the_configured_key(library: Library) -> None:
    assert library.name in library.start(TIDELOCK_KEY=library.add_principal("elsewhere/"))
    assert "key file is empty" in library.start(TIDELOCK_KEY="")


def test_an_address_without_a_key_is_explained(library: Library) -> None:
    assert "set TIDELOCK_KEY" in library.start(TIDELOCK_ADDRESS=patient().proxies[0])


@contextlib.contextmanager
def stopped_proxies() -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for proxy in json.loads(command("status", "--json"))["proxies"]:
            os.kill(proxy["pid"], signal.SIGSTOP)
            stack.callback(os.kill, proxy["pid"], signal.SIGCONT)
        yield
    command("wait-healthy")


def test_a_client_with_one_proxys_address_outlives_every_proxy(library: Library) -> None:
    command("wait-healthy")
    assert library.start(TIDELOCK_ADDRESS=patient().proxies[0], TIDELOCK_KEY=library.key) == "held"
    # Frontends give no route for a moment after any of them has stalled.
    for _ in range(50):
        time.sleep(0.02)
        assert library.renew() == "held"
    with stopped_proxies():
        assert library.renew() == "held"


def test_a_client_leaves_a_dead_backend_of_a_load_balancer(library: Library) -> None:
    with Balancer(address_of(patient().proxies[0])) as balancer:
        text = library.config.read_text("utf-8").replace(patient().proxies[0], balancer.address)
        library.config.write_text(text, "utf-8")
        assert library.start() == "held"
        balancer.kill_backend()
        assert library.renew() == "held"
        library.holder.communicate()


@contextlib.contextmanager
def silent_address() -> Iterator[tuple[str, socket.socket]]:
    with socket.socket(type=socket.SOCK_DGRAM) as silent:
        silent.bind(("127.0.0.1", 0))
        silent.settimeout(60)
        yield f"127.0.0.1:{silent.getsockname()[1]}", silent


def test_one_live_address_of_eight_is_enough(library: Library) -> None:
    with contextlib.ExitStack() as stack:
        dead = [stack.enter_context(silent_address())[0] for _ in range(7)]
        addresses = ",".join([*dead, patient().proxies[0]])
        assert library.start(TIDELOCK_ADDRESS=addresses, TIDELOCK_KEY=library.key) == "held"


def test_a_client_uses_few_ports_in_a_silence(library: Library) -> None:
    with silent_address() as (address, silent):
        variables = {"TIDELOCK_ADDRESS": address, "TIDELOCK_KEY": library.key}
        (starting := threading.Thread(target=library.start, kwargs=variables)).start()
        sources = {silent.recvfrom(2000)[1] for _ in range(36)}
        library.holder.terminate()
        starting.join()
    assert len(sources) <= 12  # Its own, ten spares, and one more every 30 s.


def test_files_work_as_editors_save_them(library: Library) -> None:
    for file in library.config, library.key:
        file.write_text("\n" + file.read_text("utf-8") + " \n", "utf-8-sig", newline="\r\n")
    assert library.start(LC_ALL="C", PYTHONUTF8="0", PYTHONCOERCECLOCALE="0") == "held"


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-le"])
def test_a_file_in_utf_16_is_explained(library: Library, encoding: str) -> None:
    for file in library.key, library.config:
        file.write_text(file.read_text("utf-8").replace("ë", "e"), encoding)
        said = library.start()
        assert file.name in said and "UTF-8" in said.upper()


def test_a_key_in_place_of_its_files_name_is_not_quoted(library: Library) -> None:
    said = library.start(TIDELOCK_KEY=library.key.read_text().strip())
    assert "put the key in a file" in said and "tidelock-principal" not in said


def test_a_key_can_come_in_pieces_through_a_pipe(library: Library) -> None:
    os.mkfifo(pipe := library.folder / "pipe", 0o600)
    write = '{ head -c 30 "$0"; sleep 0.2; tail -c +31 "$0"; } >"$1"'
    with subprocess.Popen(["timeout", "100", "sh", "-c", write, library.key, pipe]):
        assert library.start(TIDELOCK_KEY=pipe) == "held"
    time.sleep(1.5)  # By then it has looked for a new key.
    assert library.renew() == "held"
    assert library.holder.communicate()[1] == ""


@needs_root
def test_a_runner_can_use_a_key_that_root_gave_to_its_group(library: Library) -> None:
    library.folder.chmod(0o755)
    os.chown(library.key, 0, RUNNER)
    library.key.chmod(0o440)
    if library.words[0] == sys.executable:  # The runner may be unable to read the interpreter.
        drop = f"import os, tidelock; os.setgid({RUNNER}); os.setuid({RUNNER})"
        library.words = [sys.executable, "-c", f"{drop}\n{Path(library.words[1]).read_text()}"]
        assert library.start() == "held"
    else:
        library.words = [shutil.copy(library.words[0], library.folder)]
        assert library.start(user=RUNNER) == "held"


@needs_root
@pytest.mark.parametrize(
    ("owner", "group", "mode"),
    [(0, 0, 0o444), (0, 0, 0o460), (0, RUNNER, 0o440), (RUNNER, 0, 0o440)],
)
def test_a_key_that_others_can_use_is_refused(
    library: Library, owner: int, group: int, mode: int
) -> None:
    os.chown(library.key, owner, group)
    library.key.chmod(mode)
    assert "open to other users" in library.start()


@needs_root
def test_a_holder_follows_a_swapped_secret(library: Library) -> None:
    library.deliver_key(own := library.add_principal(library.name), 0o440)
    assert library.start() == "held"
    command("rotate-principal", library.name, own, "--grace", "2s")
    library.deliver_key(own, 0o440)
    eventually(lambda: not in_grace(library.name))
    assert library.renew() == "held"


def in_grace(principal: str) -> bool:
    listed = map(json.loads, command("principals", "--json").splitlines())
    return any(each["name"] == principal and each["old_key_ms"] for each in listed)


def test_a_holder_says_why_it_refuses_its_rotated_key(library: Library) -> None:
    library.deliver_key(own := library.add_principal(library.name), 0o400)
    assert library.start() == "held"
    command("rotate-principal", library.name, own, "--grace", "0s")
    library.deliver_key(own, 0o444)
    assert "client.key is open to other users" in line_of(library.holder.stderr)
    assert "client.key is open to other users" in library.renew()


def test_a_missing_algorithm_is_named(library: Library) -> None:
    """Old versions of Go ignore this setting, and so does an OpenSSL that reads no file."""
    (settings := library.folder / "openssl.cnf").write_text(
        "openssl_conf = start\n[start]\nalg_section = only\n[only]\ndefault_properties = fips=yes\n"
    )
    said = library.start(OPENSSL_CONF=settings, GODEBUG="fips140=only")
    assert said == "held" or "needs X25519" in said


def test_a_client_prefers_the_proxy_of_its_own_zone(library: Library) -> None:
    def calls_at(index: int) -> int:
        proxy = json.loads(command("status", "--json"))["proxies"][index]
        return int(proxy["counters"]["calls"]) if "counters" in proxy else calls_at(index)

    def uses(index: int) -> bool:
        before = calls_at(index)
        assert all(library.renew() == "held" for _ in range(20))
        return calls_at(index) >= before + 20

    for index in (0, 1, 0, 1):
        assert library.start(TIDELOCK_ZONE=f"zone-{index}") == "held"
        eventually(functools.partial(uses, index))


def test_a_client_that_has_never_called_knows_what_its_sibling_has_learned() -> None:
    """The C++ library does this for C, Python and the etcd front. Go has a test of its own."""
    command("wait-healthy")
    config = Config.at(patient().proxies[0], patient().key_file)
    config.retry_for = 30
    with Client(config) as idle, Client(config) as busy:
        for _ in range(50):  # Frontends give no route for a moment after any of them has stalled.
            time.sleep(0.02)
            busy.get("siblings")
        with stopped_proxies():
            assert idle.get("siblings").holder_count == 0
