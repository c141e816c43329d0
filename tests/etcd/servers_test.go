// Package etcd tests the etcd front with etcd's own clients, and against etcd itself. See README.md.
package etcd

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// No test asserts a speed, so every wait has this limit.
const timeout = 90 * time.Second

var tidelock = os.Getenv("TIDELOCK")

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(timeout); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("it never came true that %s", what)
		}
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 3*timeout)
	t.Cleanup(cancel)
	return ctx
}

// A process ends with its test, which shows the end of its output if it has failed.
type process struct {
	*exec.Cmd
	mutex  sync.Mutex
	output []byte
	ended  chan struct{}
}

func (p *process) Write(text []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.output = append(p.output, text...)
	return len(text), nil
}

func (p *process) said() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return string(p.output)
}

func launch(t *testing.T, command *exec.Cmd) *process {
	p := &process{Cmd: command, ended: make(chan struct{})}
	if p.Stdout == nil {
		p.Stdout = p
	}
	p.Stderr, p.WaitDelay = p, time.Second
	check(p.Start())
	go func() {
		_ = p.Wait()
		close(p.ended)
	}()
	t.Cleanup(func() {
		p.end(syscall.SIGTERM)
		if said := p.said(); t.Failed() {
			t.Logf("%v said:\n%s", p.Args, said[max(0, len(said)-3000):])
		}
	})
	return p
}

func (p *process) end(signal syscall.Signal) {
	_ = p.Process.Signal(signal)
	_ = p.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.ended:
	case <-time.After(timeout):
		_ = p.Process.Kill()
		<-p.ended
	}
}

func (p *process) await(t *testing.T, pattern string) []string {
	t.Helper()
	var found []string
	eventually(t, fmt.Sprintf("%v said %q", p.Args, pattern), func() bool {
		found = regexp.MustCompile(pattern).FindStringSubmatch(p.said())
		return found != nil
	})
	return found
}

// A cluster has the space "etcd", and a front.
type cluster struct {
	t      *testing.T
	Config string
	Key    string // The principal default's, which may only read.
	Etcd   string // That front's URL.
	ofUp   string // The URL of another, which `up --etcd` has started.
	writer string // The key of a principal that may write.
}

func startCluster(t *testing.T) *cluster { return startClusterOf(t, tidelock) }

// Today's fronts also serve a cluster that is still at version 4.
func forEachVersion(t *testing.T, test func(*testing.T, *cluster)) {
	t.Run("Newest", func(t *testing.T) { test(t, startCluster(t)) })
	t.Run("4", func(t *testing.T) {
		const released = "../../build-released-0.5.0/build/tidelock"
		if _, err := os.Stat(released); err != nil {
			t.Skip("it needs tests/released/build --release 0.5.0 tidelock")
		}
		test(t, startClusterOf(t, released))
	})
}

func startClusterOf(t *testing.T, program string) *cluster {
	c := &cluster{t: t, writer: filepath.Join(t.TempDir(), "writer.key")}
	up := launch(t, exec.Command(program, "up", "--temporary", "--json", "--etcd", "127.0.0.1:0"))
	check(json.Unmarshal([]byte(up.await(t, `(?m)^\{.*\n`)[0]), c))
	c.run("add-principal", "fronts", c.writer, "--admin", "etcd", "--connection-rate", "500000")
	c.ofUp, c.Etcd = c.Etcd, c.startFront().url
	return c
}

func (c *cluster) command(words ...string) *exec.Cmd {
	return exec.Command(tidelock, append(words, "--config", c.Config)...)
}

func (c *cluster) run(words ...string) string {
	c.t.Helper()
	output, err := c.command(append(words, "--timeout", "60s")...).CombinedOutput()
	if err != nil {
		c.t.Fatalf("%v: %v: %s", words, err, output)
	}
	return string(output)
}

type front struct {
	*process
	url string
}

// The test fails unless the front ends cleanly or by SIGKILL, so a sanitizer's report fails it too.
// Its usual timeout is so long that it takes no stall of a busy machine for an outage.
func (c *cluster) startFront(flags ...string) *front {
	c.t.Helper()
	words := append([]string{"etcd", "--space", "etcd", "--threads", "2"}, flags...)
	for _, usual := range [][]string{{"--listen", "127.0.0.1:0"}, {"--key", c.writer}, {"--timeout", "10m"}} {
		if !strings.Contains(strings.Join(flags, " "), usual[0]) {
			words = append(words, usual...)
		}
	}
	f := &front{process: launch(c.t, inOwnGroup(c.command(words...)))}
	c.t.Cleanup(func() {
		f.end(syscall.SIGTERM)
		if end := f.ProcessState.Sys().(syscall.WaitStatus); end != 0 && end.Signal() != syscall.SIGKILL {
			c.t.Errorf("a front ended with %v", f.ProcessState)
		}
	})
	f.url = f.await(c.t, `event=listening url=(\S+)`)[1]
	return f
}

func (c *cluster) startFronts(count int) (urls []string) {
	for range count {
		urls = append(urls, c.startFront().url)
	}
	return urls
}

// No other test and no outgoing connection has a port on this address.
func freeAddress() string {
	listener := must(net.Listen("tcp", fmt.Sprintf("127.0.%d.%d:0", 1+os.Getpid()%250, 1+time.Now().Nanosecond()%250)))
	defer listener.Close()
	return listener.Addr().String()
}

func startEtcd(t *testing.T) string {
	url, peer := "http://"+freeAddress(), "http://"+freeAddress()
	launch(t, exec.Command("etcd", "--data-dir", t.TempDir(), "--log-level", "error", "--unsafe-no-fsync",
		"--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer,
		"--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer))
	must(connect(t, url).Get(patient(t), "ready"))
	return url
}

func connect(t *testing.T, urls ...string) *clientv3.Client {
	client := must(clientv3.New(clientv3.Config{Endpoints: urls, Logger: zap.NewNop()}))
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func lines(from io.Reader) *bufio.Scanner {
	scanner := bufio.NewScanner(from)
	scanner.Buffer(nil, 64<<20)
	return scanner
}

func expect[T comparable](t *testing.T, what string, got, wanted T) {
	t.Helper()
	if got != wanted {
		t.Fatalf("%s: got %v, and wanted %v", what, got, wanted)
	}
}

func seed(t *testing.T) uint64 {
	var value uint64 = 1
	_, _ = fmt.Sscan(os.Getenv("SEED"), &value)
	t.Logf("SEED=%d", value)
	return value
}
