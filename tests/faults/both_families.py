"""A name has an IPv4 and an IPv6 address, and the cluster listens only on the second. The library and the commands must
find it. Where no address works, the error must name them all, and why one could not be sent to."""
import tomllib

from lab import CONTROL, FOLDER, Cluster, expect, last_line, shell, tidelock, verdict

hosts, sources = FOLDER / "hosts", FOLDER / "nsswitch.conf"
hosts.write_text("::1 silent.test unrouted.test\n192.0.2.1 nowhere.test\n192.0.2.2 nowhere.test\n"
                 + ("" if CONTROL else "127.0.0.9 silent.test\n192.0.2.1 unrouted.test\n"))
sources.write_text("hosts: files\n")
shell(f"mount --bind {hosts} /etc/hosts && mount --bind {sources} /etc/nsswitch.conf")
cluster = Cluster(lambda text: text.replace("127.0.0.1", "[::1]"))
port = tomllib.loads(cluster.config.read_text())["sequencers"][0]["client_address"].rpartition(":")[2]


def config_for(name):
    file = cluster.folder / f"{name}.toml"
    file.write_text(f'client_key = "client.key"\nproxies = [{{ client_address = "{name}:{port}" }}]\n')
    return file


cluster.env["RESOLV_MULTI"] = "on"
for name in ("silent.test", "unrouted.test"):
    run = cluster.cli("acquire", name, "--config", config_for(name))
    expect(run.returncode == 0, f"through {name}, acquire exited {run.returncode}: {last_line(run.stderr)}")
    with tidelock.Client(config_for(name)) as client:
        expect(len(client.get(name).holders) == 1, f"through {name}, the library saw no holder")
error = last_line(cluster.cli("get", "printer", "--timeout", "1s", "--config", config_for("nowhere.test")).stderr)
verdict(" at 192.0.2.1, 192.0.2.2 (cannot send to 192.0.2." in error and "Network is unreachable" in error, error)
