// A program that uses the Go library, and records what it sends and gets back, as ../../runner.py does.
//
// usage: runner record CONFIG HISTORY_FOLDER AUTHOR SEED
//
//	runner keep CONFIG HISTORY_FOLDER AUTHOR SEED
//	runner swap CONFIG HISTORY_FOLDER AUTHOR SEED
//	runner work CONFIG STEPS_FILE NAME SECONDS
//	runner fenced CONFIG STEPS_FILE NAME SECONDS
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"math/rand"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"tidelock"
)

var forever = context.Background()

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func begin(folder, author, seed string) (context.Context, *history) {
	stop, _ := signal.NotifyContext(forever, syscall.SIGTERM)
	rand.Seed(int64(must(strconv.Atoi(seed))))
	return stop, &history{author: author, out: bufio.NewWriter(must(os.Create(filepath.Join(folder, author+".jsonl"))))}
}

func (h *history) end() {
	h.add(event{"op": "end"})
	if err := h.out.Flush(); err != nil {
		log.Fatal(err)
	}
}

func repeat(stop context.Context, turns ...func()) {
	var running sync.WaitGroup
	for _, turn := range turns {
		running.Add(1)
		go func(turn func()) {
			defer running.Done()
			for stop.Err() == nil {
				turn()
			}
		}(turn)
	}
	running.Wait()
}

func record(config, folder, author, seed string) {
	stop, h := begin(folder, author, seed)
	hasty, patient := h.witness(config, 10*time.Millisecond), h.witness(config, 5*time.Second)
	repeat(stop, hasty.contend, hasty.contend, patient.contend, patient.contend, patient.probe, func() { patient.guard(stop) })
	hasty.client.Close()
	patient.client.Close()
	h.end()
}

// It never asks whether it is safe: the library must cancel the lease's context.
func work(config, stepsFile, name, seconds string) {
	client := must(tidelock.Open(config))
	defer client.Close()
	waiting, cancel := context.WithTimeout(forever, 50*time.Second)
	defer cancel()
	lease, err := client.Acquire(waiting, name, tidelock.Options{TTL: 3 * time.Second})
	if err != nil {
		return
	}
	defer lease.Release(forever)
	working, cancel := context.WithTimeout(lease.Context(), must(time.ParseDuration(seconds+"s")))
	defer cancel()
	steps := must(os.Create(stepsFile))
	for at := tidelock.Now(); working.Err() == nil; at = tidelock.Now() {
		fmt.Fprintln(steps, lease.Token(), at)
		time.Sleep(20 * time.Millisecond)
	}
}

// It ignores the lease's context too, so only the fence can stop it.
func fenced(config, stepsFile, name, seconds string) {
	lease := must(must(tidelock.Open(config)).Acquire(forever, name, tidelock.Options{TTL: 3 * time.Second}))
	if err := lease.Fence(); err != nil {
		log.Fatal(err)
	}
	steps, end := must(os.Create(stepsFile)), time.Now().Add(must(time.ParseDuration(seconds+"s")))
	for ; time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		fmt.Fprintln(steps, lease.Token(), tidelock.Now())
	}
}

func main() {
	modes := map[string]func(a, b, c, d string){"record": record, "keep": keep, "swap": swap, "work": work, "fenced": fenced}
	modes[os.Args[1]](os.Args[2], os.Args[3], os.Args[4], os.Args[5])
}
