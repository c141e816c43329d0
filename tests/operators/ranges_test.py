"""N74: each end of each range in docs/settings.md gives a cluster that works, or a clear error."""

import re
import resource

from running import ROOT, Configured, eventually

UNITS = {"KiB": 2**10, "MiB": 2**20, "GiB": 2**30}
# The ends that do not go with the other settings, and what `init` says of each.
CONFLICTS = {
    ("failure_timeout", '"5ms"'): "at least three times heartbeat_interval",
    ("heartbeat_interval", '"10s"'): "at least three times heartbeat_interval",
    ("max_segments", "8"): "must be at most",
    ("segment_bytes", str(2**16)): "must be at most",
    ("snapshot_after_bytes", str(2**36)): "must be at most",
    ("halt_at_slot", str(2**61)): "remove it",
}


def in_toml(value, span):
    if span.endswith(("s", "m", "h")):
        return f'"{value}"'
    number, _, unit = value.partition(" ")
    return int(number) * UNITS[unit] if unit else value


def ends():
    manual = (ROOT / "docs/settings.md").read_text()
    for table in ("Limits", "Tuning"):
        section = manual.split(f"\n## {table}\n")[1].split("\n## ")[0]
        for key, span in re.findall(r"(?m)^\| `(\w+)` \| [^|]+ \| ([^|]+) \|", section):
            for end, value in zip(("least", "most"), span.split(" to "), strict=True):
                yield f"{key}_{end}", table.lower(), key, in_toml(value, span)


class Ends(Configured):
    def make_disks(self):
        """Each test does so itself, with its setting."""

    def works_or_is_refused(self, table, key, value):
        if (key, value) == ("segment_bytes", 2**30):
            self.skipTest("the replicas would write 25 GiB")
        text = re.sub(r"(?m)^ *tuning = .*", "", self.config.read_text())
        settings = {"tuning.segment_bytes": 262144, "tuning.max_segments": 4096, "tuning.frontend_threads": 2,
                    f"{table}.{key}": value}
        self.config.write_text(text + "".join(f"\n{name} = {each}" for name, each in settings.items()))
        made = self.tidelock("init", "--first")
        if made.returncode:
            self.assertEqual(made.returncode, 2)
            self.assertIn(CONFLICTS.get((key, str(value)), "no error"), made.stderr)
            return
        servers = [self.spawn(role, str(index)) for role, count in (("replica", 5), ("sequencer", 2)) for index in range(count)]
        for server in servers:
            self.addCleanup(server.kill)

        def grants():
            ttl = "100ms" if key == "max_ttl" else "10m"
            return self.tidelock("acquire", "a", "--shared", "--ttl", ttl, "--timeout", "60s").returncode == 0

        if key in ("max_segments", "usual_segments") and int(value) > resource.getrlimit(resource.RLIMIT_NOFILE)[1] - 200:
            self.assertEqual(servers[0].wait(60), 2)
            self.assertIn("open files, but its hard limit is", (self.folder / "replica.log").read_text())
        else:
            eventually(grants)
            self.assertEqual([server.poll() for server in servers], [None] * 7)


for name, *setting in ends():
    setattr(Ends, f"test_{name}", lambda self, setting=setting: self.works_or_is_refused(*setting))
