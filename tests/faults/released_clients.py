"""N1, N5: which releases' clients a cluster serves, and how it turns the others away."""
import json
import sys

from lab import BINARY, last_line, need, verdict, within
from released import program_of
from separate_files import Machine, Site


def refused(release):
    """It hears why, it wins nothing, and the operator can see where it runs."""
    program, site = program_of(release), Site()
    run = Machine(program=program).copy_from(site.desk).cli("acquire", "printer", "--wait", "1h")
    if run.returncode in (0, 124) or "use a release that matches the cluster's" not in run.stderr:
        verdict(False, f"it exited {run.returncode}: {last_line(run.stderr)}")
    logged = within(10, lambda: any('event="refused a client of another release" address=127.' in each.log.read_text()
                                    for each in site.sequencers))
    counted = within(10, lambda: any(each["dropped"]["other_version"] > 0
                                     for each in json.loads(site.desk.must("status", "--json"))["sequencers"]))
    free = site.desk.persist("acquire", "printer").returncode == 0
    verdict(logged and counted and free, f"it was told: {last_line(run.stderr)}; {logged=} {counted=} {free=}")


def hand_over(site, program):
    """A holder renews a short lease, a waiter gets it after that holder, and a list shows the name."""
    holder, waiter = (Machine(program=program).copy_from(site.desk) for _ in range(2))
    holding = holder.spawn("acquire", "printer", "--hold", "--ttl", "3s", "--wait", "1m")
    need(holder.says("token="), "the first client got no lease")
    waiter.spawn("acquire", "printer", "--hold", "--wait", "1m")
    passed_early = waiter.says("token=", seconds=4)
    holding.terminate()
    passed = waiter.says("token=")
    listed = "printer" in holder.must("list")
    verdict(passed and listed and not passed_early, f"{passed_early=} {passed=} {listed=}")


def served(release):
    program = program_of(release)
    hand_over(Site(), program)


def served_by(release):
    hand_over(Site(program=program_of(release)), BINARY)


def shared_file(release):
    """An old client is given the file that this release's commands wrote."""
    program, site = program_of(release), Site()
    for role in ("proxy", "sequencer"):
        site.desk.add(role).start()
    run = Machine(program=program).copy_from(site.desk).persist("acquire", "printer")
    verdict(run.returncode == 0, f"the old command exited {run.returncode} {last_line(run.stderr)}")


{"refused": refused, "served": served, "served-by": served_by, "shared-file": shared_file}[sys.argv[1]](sys.argv[2])
