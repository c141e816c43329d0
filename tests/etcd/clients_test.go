package etcd

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// Some fronts that advertise each other.
func (c *cluster) startMembers(count int, flags ...string) (fronts []*front, urls []string) {
	for range count {
		urls = append(urls, "http://"+freeAddress())
	}
	for _, url := range urls {
		fronts = append(fronts, c.startFront(append(flags, "--listen", strings.TrimPrefix(url, "http://"), "--advertise", url+","+strings.Join(urls, ","))...))
	}
	return fronts, urls
}

func TestEtcdctl(t *testing.T) {
	c := startCluster(t)
	_, urls := c.startMembers(3)
	turn := 0
	ctl := func(words ...string) *exec.Cmd {
		turn++
		return exec.Command("etcdctl", append([]string{"--endpoints", urls[turn%len(urls)], "--command-timeout", "60s"}, words...)...)
	}
	run := func(command *exec.Cmd, wanted string) string {
		t.Helper()
		output, err := command.CombinedOutput()
		if err != nil || !strings.Contains(string(output), wanted) {
			t.Fatalf("%v ended with %v, and did not say %q: %s", command.Args, err, wanted, output)
		}
		return string(output)
	}
	expect(t, "members", strings.Count(run(ctl("member", "list"), urls[2]), "started"), 3)
	expect(t, "healthy members", strings.Count(run(ctl("endpoint", "health", "--cluster"), ""), "is healthy"), 3)
	run(ctl("endpoint", "status", "--cluster"), "3.6.0")
	run(ctl("auth", "status"), "false")

	lease := strings.Fields(run(ctl("lease", "grant", "600"), "granted with TTL(600s)"))[1]
	run(ctl("put", "jobs/1", "queued", "--lease", lease), "OK")
	run(ctl("get", "jobs/", "--prefix"), "jobs/1\nqueued\n")
	run(ctl("lease", "keep-alive", "--once", lease), "TTL(600)")
	run(ctl("lease", "timetolive", "--keys", lease), "[jobs/1]")
	swap := ctl("txn")
	swap.Stdin = strings.NewReader("value(\"jobs/1\") = \"queued\"\n\nput jobs/2 running\n\n\n")
	run(swap, "SUCCESS")
	revision := fmt.Sprint(must(connect(t, urls...).Get(patient(t), "jobs/2")).Header.Revision)
	watch := launch(t, ctl("watch", "jobs/", "--prefix", "--rev", revision))
	run(ctl("lease", "revoke", lease), "revoked")
	watch.await(t, "^PUT\njobs/2\nrunning\nDELETE\njobs/1\n")
	run(ctl("compact", revision), "compacted")
	run(ctl("del", "jobs/", "--prefix"), "1")

	for _, words := range [][]string{{"lock", "--ttl", "60", "printer"}, {"elect", "printer", "me"}} {
		first := launch(t, ctl(words...))
		first.await(t, "(?m)^printer/")
		second := launch(t, ctl(words...))
		eventually(t, "both were in line", func() bool { return strings.Count(run(ctl("get", "printer/", "--prefix"), ""), "printer/") == 2 })
		expect(t, "the second has it too", strings.Contains(second.said(), "printer/"), false)
		first.end(syscall.SIGINT)
		second.await(t, "(?m)^printer/")
		second.end(syscall.SIGINT)
	}
	run(ctl("lock", "printer", "echo", "inside"), "inside")
	run(ctl("put", "last", "word"), "OK")
	run(exec.Command("etcdctl", "--endpoints", c.ofUp, "--command-timeout", "60s", "get", "last"), "word")
}

func TestPythonsClients(t *testing.T) {
	urls := startCluster(t).startFronts(2)
	if output, err := exec.CommandContext(patient(t), "/usr/bin/python3", append([]string{"-B", "python_clients.py"}, urls...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

type patroni struct {
	*process
	api, postgres, data string
}

func (p *patroni) is(role string) bool {
	response, err := http.Get("http://" + p.api + "/" + role)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == 200
}

func (p *patroni) query(sql string) string {
	output, _ := exec.Command("psql", "postgres://postgres@"+p.postgres, "-Atc", sql).CombinedOutput()
	return strings.TrimSpace(string(output))
}

// Its machine dies, so it gives up nothing.
func (p *patroni) crash() {
	p.end(syscall.SIGKILL)
	if file, err := os.ReadFile(filepath.Join(p.data, "postmaster.pid")); err == nil {
		_ = syscall.Kill(must(strconv.Atoi(strings.Fields(string(file))[0])), syscall.SIGQUIT)
	}
}

func startPatroni(t *testing.T, name, front string) *patroni {
	folder := must(os.MkdirTemp("", "patroni"))
	t.Cleanup(func() { os.RemoveAll(folder) })
	p := &patroni{api: freeAddress(), postgres: freeAddress(), data: filepath.Join(folder, "data")}
	programs := must(filepath.Glob("/usr/lib/postgresql/*/bin"))
	settings := object{
		"scope": "shop", "name": name, "etcd3": object{"host": strings.TrimPrefix(front, "http://")},
		"restapi": object{"listen": p.api, "connect_address": p.api},
		"bootstrap": object{"dcs": object{"ttl": 20, "loop_wait": 1, "retry_timeout": 9}, "initdb": []string{"no-sync"},
			"pg_hba": []string{"host all all all trust", "host replication all all trust"}},
		"postgresql": object{"listen": p.postgres, "connect_address": p.postgres, "data_dir": p.data, "bin_dir": programs[len(programs)-1],
			"pgpass": filepath.Join(folder, "pgpass"), "basebackup": object{"checkpoint": "fast"},
			"parameters":     object{"unix_socket_directories": folder, "fsync": "off"},
			"authentication": object{"superuser": object{"username": "postgres"}, "replication": object{"username": "copier"}}},
		"watchdog": object{"mode": "off"},
	}
	check(os.WriteFile(filepath.Join(folder, "patroni.yml"), []byte(text(settings)), 0o644))
	command := exec.Command("/usr/bin/patroni", "patroni.yml")
	command.Dir, command.Env = folder, []string{"PATH=/usr/bin:/bin", "HOME=" + folder}
	if os.Getuid() == 0 { // PostgreSQL refuses to run as root.
		owner := must(user.Lookup("postgres"))
		uid, gid := must(strconv.Atoi(owner.Uid)), must(strconv.Atoi(owner.Gid))
		check(os.Chown(folder, uid, gid))
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}}
	}
	p.process = launch(t, command)
	t.Cleanup(p.crash)
	return p
}

func TestPatroniFailsOverAfterItsFrontHasDied(t *testing.T) {
	fronts, urls := startCluster(t).startMembers(3, "--timeout", "5s") // The default.
	first := startPatroni(t, "first", urls[0])
	eventually(t, "the first led", func() bool { return first.is("primary") })
	second := startPatroni(t, "second", urls[1])
	eventually(t, "it took a write", func() bool { return strings.Contains(first.query("create table orders as select 17"), "SELECT") })
	eventually(t, "the second had that write", func() bool { return second.is("replica") && second.query("table orders") == "17" })

	// Each was given one front, and has learned of the third from the list of members.
	fronts[0].end(syscall.SIGKILL)
	fronts[1].end(syscall.SIGKILL)
	rounds := strings.Count(first.said(), "the leader with the lock")
	eventually(t, "the first went on leading", func() bool { return strings.Count(first.said(), "the leader with the lock") > rounds+2 })
	expect(t, "the second leads", second.is("primary"), false)

	first.crash()
	eventually(t, "the second led", func() bool { return second.is("primary") })
	eventually(t, "it took a write", func() bool { return second.query("insert into orders values (18)") == "INSERT 0 1" })
	expect(t, "the leader's key", string(must(connect(t, urls[2]).Get(patient(t), "/service/shop/leader")).Kvs[0].Value), "second")
	expect(t, "the orders", second.query("table orders"), "17\n18")
}
