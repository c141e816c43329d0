package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand"
	"sync"
	"time"

	"tidelock"
)

// An event is one line of a history. checker/history.go describes the fields.
type event map[string]any

func (e event) with(more event) event {
	sum := event{}
	for _, part := range []event{e, more} {
		for key, value := range part {
			sum[key] = value
		}
	}
	return sum
}

type history struct {
	sync.Mutex
	author string
	out    *bufio.Writer
	words  int
}

func (h *history) add(e event) {
	line := append(must(json.Marshal(e)), '\n')
	h.Lock()
	defer h.Unlock()
	h.out.Write(line)
}

func (h *history) word() string {
	h.Lock()
	defer h.Unlock()
	h.words++
	return fmt.Sprint(h.author, ".", h.words)
}

// A witness is a client that writes down each call, and how it ended.
type witness struct {
	*history
	client *tidelock.Client
	label  string
}

func (h *history) witness(file string, timeout time.Duration) witness {
	config := must(tidelock.LoadConfig(file))
	config.RetryFor, config.ResolveFor = timeout, timeout
	return witness{h, must(tidelock.New(config)), h.word()}
}

func shown(info tidelock.NameInfo) event {
	holders := []event{}
	for _, h := range info.Holders {
		holders = append(holders, event{"token": h.Token, "value": h.Value, "limit": h.Limit,
			"ticket": h.InTransfer, "revoked": h.Revoked})
	}
	return event{"holder_count": info.HolderCount, "waiter_count": info.WaiterCount, "holders": holders}
}

// `ask` makes the call, and gives the fields of its answer.
func (w witness) call(op string, asked event, ask func() (event, error)) {
	e := asked.with(event{"op": op, "client": w.label, "outcome": "done", "sent": tidelock.Now()})
	answer, err := ask()
	var failure *tidelock.Error
	switch {
	case err == nil:
	case !errors.As(err, &failure):
		answer = event{"outcome": err.Error()}
	case failure.Code != tidelock.ErrBusy:
		answer = event{"outcome": failure.Code}
	case failure.Busy == nil:
		answer = event{"outcome": "wait_over"}
	default:
		answer = shown(*failure.Busy).with(event{"outcome": "busy"})
	}
	w.add(e.with(answer).with(event{"ended": tidelock.Now()}))
}

// A claim is what was asked for, and the lease if it was granted.
type claim struct {
	name    string
	options tidelock.Options
	lease   *tidelock.Lease
}

func (c claim) terms() event {
	return event{"name": c.name, "value": c.options.Value, "limit": c.options.Limit, "ttl_ms": c.options.TTL.Milliseconds()}
}

func (w witness) acquire(c claim, wait time.Duration, ticket *tidelock.Handle) claim {
	c.options.Value = w.word()
	op, asked := "acquire", c.terms().with(event{"waits": wait > 0})
	if ticket != nil {
		op, asked["presented"] = "redeem", ticket.Token
	}
	w.call(op, asked, func() (_ event, err error) {
		waiting, cancel := context.WithTimeout(forever, wait)
		defer cancel()
		switch {
		case ticket != nil:
			c.lease, err = w.client.Redeem(forever, *ticket, c.options)
		case wait > 0:
			c.lease, err = w.client.Acquire(waiting, c.name, c.options)
		default:
			c.lease, err = w.client.TryAcquire(forever, c.name, c.options)
		}
		if err != nil {
			return nil, err
		}
		return event{"token": c.lease.Token(), "safe_until": c.lease.SafeUntil()}, nil
	})
	return c
}

func (w witness) wasValid(c claim, since, until tidelock.Instant) {
	if since < until {
		w.add(event{"op": "belief", "name": c.name, "client": w.label, "token": c.lease.Token(),
			"limit": c.options.Limit, "sent": since, "ended": until})
	}
}

func upTo(milliseconds int) time.Duration {
	return time.Duration(rand.Intn(milliseconds)) * time.Millisecond
}

// One turn in the fight over the names of contender.cc.
func (w witness) contend() {
	time.Sleep(upTo(30))
	number, wait := rand.Intn(12), time.Duration(0)
	name := fmt.Sprint("contested/", int64(tidelock.Now())/5e9, "/", number)
	if rand.Intn(5) == 0 {
		w.call("get", event{"name": name}, func() (event, error) {
			info, err := w.client.Get(forever, name)
			return shown(info), err
		})
		return
	}
	if number < 3 && rand.Intn(3) == 0 {
		wait = upTo(200)
	}
	options := tidelock.Options{TTL: 100*time.Millisecond + upTo(400), Limit: []uint16{1, 1, 2, 3}[rand.Intn(4)],
		ManualRenewal: rand.Intn(4) > 0}
	for c := w.acquire(claim{name: name, options: options}, wait, nil); c.lease != nil; {
		c = w.use(c)
	}
}

// It gives the lease that this one was transferred to, if any.
func (w witness) use(c claim) (heir claim) {
	since, about := tidelock.Now(), c.terms().with(event{"presented": c.lease.Token()})
	if rand.Intn(2) == 0 {
		w.call("renew", about, func() (event, error) { return nil, c.lease.Renew(forever, 0) })
	}
	if rand.Intn(3) == 0 {
		w.call("validate", about, func() (event, error) {
			validity, err := w.client.Validate(forever, c.name, c.lease.Token())
			return event{"outcome": map[bool]string{true: "done", false: "gone"}[validity.Current]}, err
		})
	}
	until, ending := c.lease.SafeUntil(), rand.Intn(20)
	if now := tidelock.Now(); ending > 0 && now < until {
		until = now
	}
	w.wasValid(c, since, until)
	switch {
	case ending == 0: // As a holder that dies believing.
		c.lease.Detach()
	case ending > 3:
		w.call("release", about, func() (event, error) { return nil, c.lease.Release(forever) })
	default:
		var ticket tidelock.Handle
		w.call("transfer", about, func() (_ event, err error) {
			ticket, err = c.lease.Transfer(forever)
			return event{"token": ticket.Token}, err
		})
		if ticket.Token != 0 {
			return w.acquire(c, 0, &ticket)
		}
	}
	return claim{}
}

// It takes one long lease as soon as it is free, and relies on every SafeUntil that it is given.
func (w witness) guard(stop context.Context) {
	c := w.acquire(claim{name: "duty/guard", options: tidelock.Options{TTL: 5 * time.Second, Limit: 1}}, 0, nil)
	since, until := tidelock.Now(), tidelock.Instant(0)
	for c.lease != nil && c.lease.Standing() != tidelock.Lost && stop.Err() == nil {
		if latest := c.lease.SafeUntil(); latest > until {
			until = latest
		}
		time.Sleep(50 * time.Millisecond)
	}
	w.wasValid(c, since, until)
	time.Sleep(50 * time.Millisecond)
}

// A large write and then a read with a large answer, with the default timeouts.
func (w witness) probe() {
	prefix := "probe/" + w.word() + "/"
	w.call("probe", event{"name": prefix}, func() (event, error) {
		var names []string
		for i := 0; i < 3; i++ {
			names = append(names, fmt.Sprintf("%s%0190d", prefix, i))
		}
		options := tidelock.Options{TTL: 5 * time.Second, Value: string(make([]byte, 256)), ManualRenewal: true}
		_, err := w.client.TryAcquireAll(forever, names, options)
		if err == nil {
			_, _, err = w.client.List(forever, prefix, "")
		}
		return nil, err
	})
	time.Sleep(100 * time.Millisecond)
}
