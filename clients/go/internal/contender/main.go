// The Go client's part in tests/clients/contest.cc, which says what it must do.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand"
	"os"
	"time"

	"tidelock"
)

const (
	names = 8
	ttl   = 300 * time.Millisecond
)

const (
	release = iota
	transfer
	letExpire
	manners
)

// hold says what it believed, and returns how long it could have gone on.
func hold(name string, lease *tidelock.Lease, toTheEnd bool) tidelock.Instant {
	from := tidelock.Now()
	time.Sleep(time.Duration(rand.Intn(200)) * time.Millisecond)
	if toTheEnd {
		_ = lease.Renew(context.Background(), 0)
		time.Sleep(ttl)
	}
	asked := tidelock.Now()
	alive := lease.Context().Err() == nil
	safeUntil, until := lease.SafeUntil(), tidelock.Now()
	if alive && safeUntil < asked {
		fmt.Println("the context outlived the lease")
	}
	if safeUntil < until {
		until = safeUntil
	}
	fmt.Println("belief", name, lease.Token(), from, until)
	return safeUntil
}

func contend(client *tidelock.Client, name string) {
	ctx, manner := context.Background(), rand.Intn(manners)
	waiting, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	lease, err := client.Acquire(waiting, name, tidelock.Options{TTL: ttl, ManualRenewal: manner == letExpire})
	if err == nil && manner == transfer {
		hold(name, lease, false)
		var ticket tidelock.Handle
		if ticket, err = lease.Transfer(ctx); err == nil {
			lease, err = client.Redeem(ctx, ticket, tidelock.Options{TTL: ttl})
		}
	}
	if err != nil {
		return
	}
	safeUntil := hold(name, lease, manner == letExpire)
	if manner == letExpire {
		lease.Detach()
	} else if errors.Is(lease.Release(ctx), tidelock.ErrGone) && tidelock.Now() < safeUntil {
		fmt.Println("gone while safe")
	}
}

func main() {
	config, err := tidelock.LoadConfig(os.Getenv("TIDELOCK_CONFIG"))
	if err != nil {
		log.Fatal(err)
	}
	config.RetryFor, config.ResolveFor = 200*time.Millisecond, 400*time.Millisecond
	client, err := tidelock.New(config)
	if err != nil {
		log.Fatal(err)
	}
	if len(os.Args) > 1 {
		lease, err := client.Acquire(context.Background(), os.Args[1], tidelock.Options{})
		if err != nil {
			log.Fatal(err)
		}
		hold(os.Args[1], lease, false)
		return
	}
	for i := 0; i < names; i++ {
		go func(name string) {
			for {
				contend(client, name)
			}
		}(fmt.Sprint("contest/", i))
	}
	for watch := client.WatchAfter("contest/", 0); ; {
		changes, _ := watch.Next(context.Background())
		for _, change := range changes {
			fmt.Println("change", change.Revision, change.Kind, change.Name, change.Token)
		}
	}
}
