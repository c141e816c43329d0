"""A cluster in which each server and operator has its own address, file, keys, /dev/shm and machine id."""
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from lab import BINARY, FOLDER, last_line, need, shell, within

ENVIRONMENT = {key: value for key, value in os.environ.items() if not key.startswith("TIDELOCK_")}
NUMBERS = itertools.count(1)


class Machine:
    def __init__(self, role: str = "operator", index: int = 0, program: Path = BINARY) -> None:
        number = next(NUMBERS)
        self.role, self.index, self.program = role, index, program
        self.host = f"127.0.1.{number}"
        self.address, self.client_address = f"{self.host}:7400", f"{self.host}:7401"
        self.folder, self.memory = FOLDER / self.host, Path("/dev/shm", self.host)
        self.config, self.data, self.log = (self.folder / name for name in ("tidelock.toml", "data", f"{self.host}.log"))
        self.data.mkdir(parents=True)
        self.memory.mkdir()
        (self.folder / "machine-id").write_text(f"{number:032x}\n")

    def command(self, *words: object) -> list[str]:
        mounts = f"mount --bind {self.memory} /dev/shm"
        if Path("/etc/machine-id").exists():
            mounts += f" && mount --bind {self.folder}/machine-id /etc/machine-id"
        return ["unshare", "-m", "sh", "-c", f'{mounts} && exec "$@"', "-", *map(str, (self.program, *words, "-c", self.config))]

    def cli(self, *words: object, seconds: float = 30) -> subprocess.CompletedProcess[str]:
        try:
            return subprocess.run(self.command(*words), env=ENVIRONMENT, capture_output=True, text=True, timeout=seconds)
        except subprocess.TimeoutExpired as late:
            return subprocess.CompletedProcess(late.cmd, 124, "", f"still running after {seconds} s")

    def persist(self, *words: object) -> subprocess.CompletedProcess[str]:
        """Repeats a command that changed nothing, as one may that meets an election on a busy machine."""
        end = time.monotonic() + 15
        while (run := self.cli(*words)).returncode in (1, 3) and time.monotonic() < end:
            time.sleep(0.1)
        return run

    def must(self, *words: object) -> str:
        run = self.persist(*words)
        need(run.returncode == 0, f"tidelock {words[0]} exited {run.returncode}: {last_line(run.stderr or run.stdout)}")
        return run.stdout

    def spawn(self, *words: object) -> subprocess.Popen[bytes]:
        with open(self.log, "a") as log:
            return subprocess.Popen(self.command(*words), env=ENVIRONMENT, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def says(self, words: str, seconds: float = 30) -> bool:
        return bool(within(seconds, lambda: words in self.log.read_text()))

    def copy_from(self, other: "Machine", names: tuple[str, ...] = ("tidelock.toml", "cluster.key", "client.key")) -> "Machine":
        for name in names:
            shutil.copy(other.folder / name, self.folder / "copy")
            (self.folder / "copy").rename(self.folder / name)
        return self

    def edit(self, old: str, new: str) -> None:
        self.config.write_text(self.config.read_text().replace(old, new))

    def start(self) -> "Machine":
        self.process = self.spawn(self.role, self.index)
        return self

    def stop(self, how: int = signal.SIGKILL) -> None:
        self.process.send_signal(how)
        self.process.wait()

    def lose_power(self) -> None:
        self.stop()
        shell(f"find {self.memory} -mindepth 1 -delete")

    def lose_disk(self) -> None:
        shell(f"find {self.data} -mindepth 1 -delete")

    def members(self, role: str) -> dict[int, Any]:
        listed = json.loads(self.must("members", "--json"))["members"]
        return {member["index"]: member for member in listed if member["role"] == role}

    def add(self, role: str, *flags: str) -> "Machine":
        """Gives the new machine, with the new file. Its server is not started."""
        new = Machine(role)
        words = [new.address, "--data", "data"] if role == "replica" else [new.client_address, new.address]
        new.index = json.loads(self.must(f"add-{role}", *words, *flags, "--json"))[role]
        return new.copy_from(self)


def switch(machines: list[Machine], program: Path) -> None:
    """All at once."""
    for machine in machines:
        machine.stop()
    for machine in machines:
        machine.program = program
        machine.start()


class Site:
    """Running and healthy. `desk` is the operator's machine."""

    def __init__(self, replicas: int = 3, proxies: int = 0, spares: int = 0, max_ttl: str = "10m", program: Path = BINARY,
                 keys_by: Path | None = None, desk_program: Path = BINARY) -> None:
        """`keys_by` is the program of the first `init`, if that is another."""
        self.replicas, self.sequencers, self.proxies, self.spares = (
            [Machine(role, index, program) for index in range(count)]
            for role, count in (("replica", replicas), ("sequencer", 2), ("proxy", proxies), ("spare", spares)))
        text = 'cluster_id = "site"\ncluster_key = "cluster.key"\nclient_key = "client.key"\n'
        text += f'[limits]\nmax_ttl = "{max_ttl}"\n[tuning]\nfrontend_threads = 1\n'
        text += "".join(f'[[replicas]]\naddress = "{each.address}"\ndata = "data"\n' for each in self.replicas)
        for table, machines in (("sequencers", self.sequencers), ("proxies", self.proxies)):
            text += "".join(f'[[{table}]]\nclient_address = "{each.client_address}"\npeer_address = "{each.address}"\n' for each in machines)
        text += "".join(f'[[spares]]\naddress = "{each.address}"\ndata = "data"\nreplace_after = "2s"\n' for each in self.spares)

        # The first `init` makes a disk for each local address, which here is every one. Only its own is kept.
        first = self.replicas[0]
        first.config.write_text(text)
        for each in self.replicas[1:]:
            first.edit(f'"{each.address}"\ndata = "data"', f'"{each.address}"\ndata = "unused/{each.index}"')
        first.program = keys_by or program
        first.must("init", "--first")
        first.program = program
        first.config.write_text(text)
        shutil.rmtree(first.folder / "unused")
        self.desk = Machine(program=desk_program).copy_from(first)
        for each in self.replicas[1:]:
            each.copy_from(first).must("init", "--replica", each.index)
        for each in self.servers():
            each.copy_from(self.desk).start()
        self.desk.must("wait-healthy")

    def servers(self) -> list[Machine]:
        return self.replicas + self.sequencers + self.proxies + self.spares

    def restart(self, machines: list[Machine]) -> None:
        """One at a time, as the documents say, and with this code."""
        for machine in machines:
            machine.stop(signal.SIGTERM)
            machine.program = BINARY
            machine.start()
            self.desk.must("wait-healthy")

    def retune(self, settings: str) -> None:
        """Restarts all servers at once, with these lines under [tuning]."""
        for machine in self.servers():
            machine.stop()
            machine.edit("[tuning]\n", f"[tuning]\n{settings}\n")
        for machine in self.servers():
            machine.start()

    def replace(self, old: Machine) -> Machine:
        """Gives a replica a new machine, as docs/lifecycle.md says."""
        new = self.replicas[self.replicas.index(old)] = Machine("replica", old.index)
        old.stop(signal.SIGTERM)
        self.desk.edit(old.address, new.address)
        for machine in self.servers():
            machine.copy_from(self.desk)
        new.start()
        self.desk.must("replace", new.index)
        return new

    def share_the_key_file(self) -> None:
        """The replicas and sequencers then follow the desk's rotations."""
        for machine in self.replicas + self.sequencers:
            (machine.folder / "link").symlink_to(self.desk.folder / "cluster.key")
            (machine.folder / "link").rename(machine.folder / "cluster.key")

    def add_zones(self, zones: str) -> None:
        for machine, zone in zip(self.servers(), zones, strict=True):
            self.desk.edit(f'address = "{machine.address}"\n', f'address = "{machine.address}"\nzone = "{zone}"\n')
        for machine in self.servers():
            machine.copy_from(self.desk)

    def accept_loss(self, *flags: str) -> None:
        def attempt() -> bool:
            time.sleep(0.2)
            code = re.search(r"--confirm (\w+)", self.desk.cli("accept-loss", *flags).stderr)
            return code is not None and self.desk.cli("accept-loss", *flags, "--confirm", code[1]).returncode in (0, 4)
        if not within(40, attempt):
            need(False, f"the loss was not accepted: {self.desk.cli('accept-loss', *flags).stderr}")
