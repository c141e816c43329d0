// The Go caller of tests/clients/steps/callers.py, which says what it must do.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"tidelock"
)

type stepper struct {
	client *tidelock.Client
	lease  *tidelock.Lease
}

func (s *stepper) call(ctx context.Context, call string, words []string) (won string, err error) {
	options := tidelock.Options{TTL: 120 * time.Second}
	switch call {
	case "wait":
		s.lease, err = s.client.Acquire(ctx, words[0], options)
	case "some":
		var leases map[string]*tidelock.Lease
		leases, err = s.client.TryAcquireSome(ctx, words, 1, options)
		for _, lease := range leases {
			s.lease = lease
		}
	case "preempt":
		victim, _ := strconv.ParseUint(words[1], 10, 64)
		s.lease, err = s.client.Preempt(ctx, words[0], tidelock.Token(victim), options)
	case "adopt":
		saved, _ := tidelock.ParseSavedHandle(words[0])
		s.lease, err = s.client.Adopt(ctx, saved, options)
	case "redeem":
		ticket, _ := tidelock.ParseHandle(words[0])
		s.lease, err = s.client.Redeem(ctx, ticket, options)
	case "transfer":
		ticket, err := s.lease.Transfer(ctx)
		return ticket.Text(), err
	case "hand-off":
		err = s.lease.HandOff(ctx)
	case "put":
		size, _ := strconv.Atoi(words[2])
		_, err = s.client.Space(words[0]).CompareAndPut(ctx, words[1], 0, strings.Repeat("v", size))
	case "delete":
		revision, _ := strconv.ParseUint(words[2], 10, 64)
		_, err = s.client.Space(words[0]).CompareAndDelete(ctx, words[1], tidelock.Token(revision))
	case "gang":
		_, err = s.lease.AcquireGang(ctx, words)
	case "free-gang":
		_, err = s.lease.TryAcquireGang(ctx, words)
	}
	if err != nil {
		return "", err
	}
	return s.lease.Handle().Text(), nil
}

func main() {
	config, err := tidelock.ConfigFromEnvironment()
	if err != nil {
		log.Fatal(err)
	}
	config.RetryFor, _ = time.ParseDuration(os.Args[1] + "s")
	config.ResolveFor, _ = time.ParseDuration(os.Args[2] + "s")
	var s stepper
	if s.client, err = tidelock.New(config); err != nil {
		log.Fatal(err)
	}
	cancelLatest := func() {}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Fields(lines.Text())
		if words[0] == "cancel" {
			cancelLatest()
			continue
		}
		ctx, cancel := context.WithCancel(context.Background())
		cancelLatest = cancel
		go func() {
			defer cancel()
			if won, err := s.call(ctx, words[0], words[1:]); err != nil {
				fmt.Println(string(err.(*tidelock.Error).Code))
			} else {
				fmt.Println("ok", won)
			}
		}()
	}
}
