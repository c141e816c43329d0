// The Go library's holder of many leases. ../holders.h says what it records.
//
// usage: holder CONFIG HISTORY_FOLDER AUTHOR LEASES
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"tidelock"
)

const (
	ttl            = 3 * time.Second
	sampleInterval = 20 * time.Millisecond
)

type watchedLease struct {
	name  string
	lease *tidelock.Lease
	until tidelock.Instant
	lost  bool
}

func (w *watchedLease) sample(history *bufio.Writer, author string, last bool) {
	if w.lost {
		return
	}
	until, op := w.lease.SafeUntil(), "held"
	if w.lost = w.lease.Standing() == tidelock.Lost; w.lost {
		op = "lost"
	}
	if until == w.until && !w.lost && !last {
		return
	}
	w.until = until
	at := tidelock.Now()
	fmt.Fprintf(history, `{"op":%q,"name":%q,"client":%q,"ttl_ms":%d,"safe_until":%d,"sent":%d,"ended":%d}`+"\n",
		op, w.name, author, ttl.Milliseconds(), until, at, at)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func acquireAll(client *tidelock.Client, author string, count int) []watchedLease {
	leases := make([]watchedLease, count)
	var asking sync.WaitGroup
	for i := range leases {
		asking.Add(1)
		go func(w *watchedLease, name string) {
			defer asking.Done()
			w.name, w.lease = name, must(client.TryAcquire(context.Background(), name, tidelock.Options{TTL: ttl}))
		}(&leases[i], fmt.Sprint("held/", author, ".", i))
	}
	asking.Wait()
	return leases
}

func main() {
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM)
	client, author := must(tidelock.New(must(tidelock.LoadConfig(os.Args[1])))), os.Args[3]
	history := bufio.NewWriter(must(os.Create(filepath.Join(os.Args[2], author+".jsonl"))))
	leases := acquireAll(client, author, must(strconv.Atoi(os.Args[4])))
	for last := false; !last; {
		select {
		case <-stop:
			last = true
		case <-time.After(sampleInterval):
		}
		for i := range leases {
			leases[i].sample(history, author, last)
		}
	}
	fmt.Fprintln(history, `{"op":"end"}`)
	if err := history.Flush(); err != nil {
		log.Fatal(err)
	}
}
