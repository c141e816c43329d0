"""The main job, by an installed Python client: a lease has one holder, and passes on when that holder dies."""
import os
import subprocess
import sys

import tidelock
from tidelock.testing import Cluster

HOLDER = """import sys, tidelock
with tidelock.Client() as client, client.acquire("printer", ttl=5) as lease:
    lease.renew()
    print(lease.token, flush=True)
    sys.stdin.read()"""

assert tidelock.__file__.startswith(sys.prefix), tidelock.__file__
with Cluster() as cluster, tidelock.Client(cluster.config) as client:
    with subprocess.Popen([sys.executable, "-I", "-c", HOLDER], env=os.environ | cluster.environment,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        token = int(holder.stdout.readline())
        try:
            client.acquire("printer")
            sys.exit("the lease has two holders")
        except tidelock.errors.BusyError:
            holder.kill()
    with client.acquire("printer", ttl=60, wait=60) as lease:
        assert lease.token > token
