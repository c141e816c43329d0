"""A disaster at a Site, and the operator's `accept-loss`."""
import re
import subprocess

from lab import heal, need, shell, within
from separate_files import Machine, Site


def drop(senders: list[Machine], receivers: list[Machine]) -> None:
    sources, targets = (", ".join(machine.host for machine in side) for side in (senders, receivers))
    shell(f"nft 'add rule inet lab input ip saddr {{ {sources} }} ip daddr {{ {targets} }} drop'")


def cut_power(site: Site, keeping: list[Machine], sparing: Machine | None = None) -> None:
    """Only the disks of `keeping` are left, and only the process of `sparing`."""
    struck = [machine for machine in site.servers() if machine is not sparing]
    for machine in struck:
        machine.process.kill()
    for machine in struck:
        machine.lose_power()
        if machine not in keeping:
            machine.lose_disk()
    heal()
    for machine in struck:
        machine.start()


def offer(desk: Machine, *flags: str) -> str:
    return str(need(within(40, lambda: "--confirm" in (said := desk.cli("accept-loss", *flags).stderr) and said), "no offer"))


def confirm(desk: Machine) -> subprocess.CompletedProcess[str]:
    return desk.cli("accept-loss", "--confirm", re.findall(r"--confirm (\w+)", offer(desk))[0])


def accept_loss(desk: Machine) -> str:
    """Gives what the command lists, once the key of `desk` works again."""
    def attempt() -> subprocess.CompletedProcess[str] | None:
        run = confirm(desk)
        return run if run.returncode in (0, 4) else None
    listed = need(within(40, attempt), "the loss was not accepted").stderr
    desk.must("confirm-principal", "default")
    return listed
