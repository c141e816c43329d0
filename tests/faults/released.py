"""The programs of earlier releases, which ../released/build makes."""
import re
from pathlib import Path

from lab import ROOT, finish, shell


def source_of(release: str) -> Path:
    return ROOT / ("build-released" if release == "0.2.0" else f"build-released-{release}")


def program_of(release: str) -> Path:
    program = source_of(release) / "build/tidelock"
    if not program.exists():
        finish(77, f"skipped: run tests/released/build --release {release} tidelock")
    return program


def latest_version_of(program: Path) -> int:
    return int(re.search(r"cluster version (\d+)", shell(f"{program} --version"))[1])
