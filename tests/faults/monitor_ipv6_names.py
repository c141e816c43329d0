"""D45. The servers' names have only IPv6 addresses, and the monitor starts while they do not resolve, as at boot. Once
they do, it must find the cluster."""
from lab import CONTROL, FOLDER, Cluster, need, shell, verdict, within
from machines import monitor_says

RECORD = "::1 server.test\n"
hosts, sources = FOLDER / "hosts", FOLDER / "nsswitch.conf"
hosts.write_text(RECORD)
sources.write_text("hosts: files\n")
shell(f"mount --bind {hosts} /etc/hosts && mount --bind {sources} /etc/nsswitch.conf")
cluster = Cluster(lambda text: text.replace("127.0.0.1", "server.test"))

hosts.write_text(RECORD if CONTROL else "")
cluster.spawn("monitor", log="monitor")
need(within(30, lambda: monitor_says("/healthz") == 200), "the monitor does not answer")
hosts.write_text(RECORD)
ready = within(40, lambda: monitor_says("/readyz") == 200)
verdict(ready, f"/readyz is {monitor_says('/readyz')} after the names are back")
