"""D18: a watcher of an earlier release keeps an exact copy through new values, adoptions, gangs and cordons."""
from lab import *
from released import program_of

OLD = program_of(sys.argv[1])
cluster = Cluster()
cluster.must("set-principal", "default", "--admin", "")


def ask(*words: str) -> dict[str, str]:
    return json.loads(cluster.must(*words, "--timeout", "15s", "--json").splitlines()[0])


start = cluster.client().watch("").revision
handles = {name: ask("acquire", name, "--ttl", "5m")["handle"] for name in ("valued", "adopted")}
ask("acquire-gang", handles["adopted"], "member")
for name in ("cordoned", "lifted"):
    ask("cordon", name)
ask("uncordon", "lifted")
if not CONTROL:
    ask("set-value", handles["valued"], "--value", "busy")
    ask("hand-off", handles["adopted"])
    cluster.must("add-principal", "heir", cluster.folder / "heir.key", "--hold", "")
    ask("adopt", handles["adopted"], "--key", str(cluster.folder / "heir.key"))
    ask("cordon", "cordoned", "--reason", "another")
ask("acquire", "last", "--ttl", "5m")

watcher = subprocess.Popen([OLD, "watch", "", "--after", str(start), "--json"], env=cluster.env, stdout=subprocess.PIPE)
need(b"watching" in watcher.stdout.readline(), "the watcher did not start")
copy: dict[int, str] = {}
while "last" not in copy.values():
    change = json.loads(watcher.stdout.readline())
    if change["change"] in ("released", "uncordoned"):
        del copy[change["token"]]
    else:
        copy[change["token"]] = change["name"]
    copy.pop(change.get("replaces"), None)
names = sorted(copy.values())
verdict(names == ["adopted", "cordoned", "last", "member", "valued"], f"the copy has {names}")
