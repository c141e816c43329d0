"""Runs one trial in namespaces of its own. ./run calls it. usage: one.py TRIAL LAYOUT SEED FOLDER"""
import importlib
import signal
import sys
import threading
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "faults"))
import lab  # noqa: E402
import catalog  # noqa: E402
from trial import Trial  # noqa: E402

signal.alarm(300)
threading.excepthook = lambda failure: lab.crashed(*failure[:3])
name, layout, seed, folder = sys.argv[1:]
entry = catalog.trials()[name]
trial = Trial(layout, entry.max_ttl, int(seed), Path(folder))
getattr(importlib.import_module(f"trials.{entry.module}"), name)(trial)
trial.finish()
