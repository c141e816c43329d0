// Loads the given endpoints through etcd's own client, in a closed loop, and checks the answers.
// It prints one line of JSON. See ../README.md.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
)

var (
	work        = flag.String("work", "put", "put, get or lock")
	callers     = flag.Int("callers", 512, "each has one call out")
	connections = flag.Int("connections", 16, "which the callers share")
	size        = flag.Int("bytes", 64, "of a value")
	line        = flag.Int("line", 4, "callers for each lock")
	toLeader    = flag.Bool("leader", false, "use only the endpoint that leads")
	warmup      = flag.Duration("warmup", 2*time.Second, "")
	length      = flag.Duration("length", 5*time.Second, "")
	ctx         = context.Background()
)

const keys = 5000

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func dial(endpoint string) *clientv3.Client {
	return must(clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop()}))
}

// A few keys are far busier than the rest. Each answer must show a newer state than the last.
func keyUser(client *clientv3.Client, caller int) func() {
	value := make([]byte, *size)
	must(rand.Read(value))
	text, last := string(value), int64(0)
	zipf := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(uint64(caller), 0)), 1.1, 1, keys-1)
	return func() {
		key, least := fmt.Sprint("keys/", zipf.Uint64()), last
		if *work == "get" {
			last = must(client.Get(ctx, key)).Header.Revision
		} else {
			last, least = must(client.Put(ctx, key, text)).Header.Revision, last+1
		}
		if last < least {
			log.Fatalf("revision %d came where %d was due", last, least)
		}
	}
}

func lockUser(client *clientv3.Client, lock int, holders *atomic.Int32) func() {
	mutex := concurrency.NewMutex(must(concurrency.NewSession(client)), fmt.Sprint("locks/", os.Getpid(), "/", lock))
	return func() {
		must(0, mutex.Lock(ctx))
		if holders.Add(1) != 1 {
			log.Fatal("a lock has two holders")
		}
		time.Sleep(time.Microsecond)
		holders.Add(-1)
		must(0, mutex.Unlock(ctx))
	}
}

func main() {
	flag.Parse()
	endpoints := slices.DeleteFunc(flag.Args(), func(endpoint string) bool {
		client := dial(endpoint)
		defer client.Close()
		must(client.Get(ctx, "ready"))
		status := must(client.Status(ctx, endpoint))
		return *toLeader && status.Leader != status.Header.MemberId
	})
	var clients []*clientv3.Client
	for i := range *connections {
		clients = append(clients, dial(endpoints[i%len(endpoints)]))
	}
	begin := time.Now().Add(*warmup)
	end := begin.Add(*length)
	times, holders := make([][]time.Duration, *callers), make([]atomic.Int32, *callers)
	var running sync.WaitGroup
	for caller := range *callers {
		running.Go(func() {
			call := keyUser(clients[caller%len(clients)], caller)
			if *work == "lock" {
				call = lockUser(clients[caller%len(clients)], caller / *line, &holders[caller / *line])
			}
			for start := time.Now(); start.Before(end); start = time.Now() {
				if call(); !start.Before(begin) {
					times[caller] = append(times[caller], time.Since(start))
				}
			}
		})
	}
	running.Wait()
	all := slices.Concat(times...)
	slices.Sort(all)
	must(0, json.NewEncoder(os.Stdout).Encode(map[string]float64{"per_second": float64(len(all)) / length.Seconds(),
		"p50_ms": all[len(all)/2].Seconds() * 1000, "p99_ms": all[len(all)*99/100].Seconds() * 1000}))
}
