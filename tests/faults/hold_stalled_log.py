"""D21: `campaign` exits with 1 when its term ends, though its files are on a filesystem that has stalled.

One leader has its log there. The other has only its input, its errors and a spare descriptor there, and
the pipe with its output must end too. With the argument `key`, their key file moves there as well.
With `hosts`, they name the sequencers by a host name, and /etc/hosts moves there.
The control leaves the filesystem alone.
"""
import select

from lab import *
from share import Share

share = Share(FOLDER / "share")
cluster = Cluster()
key = cluster.folder / "leaders.key"
shutil.copy(cluster.folder / "client.key", key)
if sys.argv[1:] == ["hosts"]:
    etc, named = FOLDER / "etc", cluster.folder / "named.toml"
    named.write_text(cluster.config.read_text().replace('client_address = "127.0.0.1:', 'client_address = "sequencer:'))
    need("sequencer:" in named.read_text(), "the sequencers were not renamed")
    etc.mkdir()
    (etc / "hosts").write_text("127.0.0.1 sequencer\n")
    shutil.copy("/etc/ld.so.cache", etc)
    shell(f"mount --bind {etc} /etc")
    cluster.env["TIDELOCK_CONFIG"] = str(named)


def campaign(name, redirections):
    leader = subprocess.Popen(["sh", "-c", f'exec "$@" {redirections}', share.folder / "log",
                               BINARY, "campaign", name, "--ttl", "8s", "--timeout", "60s", "--key", key],
                              env=cluster.env, stdout=subprocess.PIPE)
    need(within(40, lambda: "holder_count=1" in cluster.cli("get", name).stdout), "it was not elected")
    return leader


def has_ended(pipe):
    return select.select([pipe], [], [], 0)[0] and not os.read(pipe.fileno(), 4096)


leaders = {"logged": campaign("logged", '>> "$0" 2>&1'), "piped": campaign("piped", '< "$0" 2>> "$0" 7>> "$0"')}
if not CONTROL:
    share.stall()
if sys.argv[1:] == ["key"]:
    key.unlink()
    key.symlink_to(share.folder / "key")
if sys.argv[1:] == ["hosts"]:
    cluster.env["TIDELOCK_CONFIG"] = str(cluster.config)
    (etc / "hosts").unlink()
    (etc / "hosts").symlink_to(share.folder / "hosts")
    time.sleep(13)  # The longest time between two lookups.
for name in leaders:
    cluster.must("revoke", name, "--timeout", "15s")

within(40, lambda: all(leader.poll() is not None for leader in leaders.values()))
codes = [leader.poll() for leader in leaders.values()]
pipe_ended = bool(within(10, lambda: has_ended(leaders["piped"].stdout)))
share.remove()
verdict(codes == [1, 1] and pipe_ended, f"the old leaders exited {codes}; the pipe ended: {pipe_ended}")
