package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand"
	"strings"
	"time"

	"tidelock"
)

// A swapper makes the calls of cluster version 4, as ../../swapper.py does.
type swapper struct {
	witness
	space tidelock.Space
}

func (s swapper) show(e event, record tidelock.Record) {
	word, _, _ := strings.Cut(record.Value, " ")
	if record.Value != strings.Repeat(word+" ", len(record.Value)/(len(word)+1)) {
		word = "torn"
	}
	s.add(e.with(event{"client": s.label, "value": word, "size": len(record.Value), "token": record.Revision,
		"revision": record.Version, "ended": tidelock.Now()}))
}

func (s swapper) swap() {
	time.Sleep(upTo(50))
	key, word, sent := fmt.Sprint("record/", rand.Intn(4)), s.word(), tidelock.Now()
	record, err := s.space.Get(forever, key)
	if err != nil {
		return
	}
	s.show(event{"op": "record_read", "name": key, "sent": sent}, record)
	value := strings.Repeat(word+" ", []int{1, 1, 1, 300}[rand.Intn(4)])
	put := event{"op": "put", "name": key, "client": s.label, "value": word, "size": len(value), "swaps": true,
		"presented": record.Revision, "sent": tidelock.Now()}
	done, err := s.space.CompareAndPut(forever, key, record.Revision, value)
	if errors.Is(err, tidelock.ErrUnknown) {
		put["op"] = "put_unknown"
	} else if err != nil {
		put["op"] = "put_refused"
	}
	s.add(put.with(event{"token": done.Revision, "ended": tidelock.Now()}))
}

func (s swapper) pair() {
	time.Sleep(upTo(100))
	sent, value, shown := tidelock.Now(), s.word(), []event{}
	found, _ := s.space.List(forever, tidelock.Prefix("pair/"), tidelock.ListOptions{})
	for _, record := range found.Records {
		word, _, _ := strings.Cut(record.Value, " ")
		shown = append(shown, event{"token": record.Revision, "value": word})
	}
	if len(shown) > 0 {
		s.add(event{"op": "pair_read", "name": "pair/", "client": s.label, "holders": shown, "sent": sent, "ended": tidelock.Now()})
	}
	s.space.Commit(forever, tidelock.Commit{Puts: []tidelock.Put{{Key: "pair/a", Value: value}, {Key: "pair/b", Value: value}}})
}

func (s swapper) watch(stop context.Context) {
	watch, err := s.space.Watch(stop, tidelock.Prefix("record/"), 0)
	for watcher := s.word(); watch != nil && stop.Err() == nil && !errors.Is(err, tidelock.ErrHistoryGone); {
		var changes []tidelock.Record
		changes, err = watch.Next(stop)
		for _, change := range changes {
			s.show(event{"op": "record_change", "name": change.Key, "watcher": watcher, "sent": tidelock.Now()}, change)
		}
	}
}

// No name that it was not given may show its value.
func (s swapper) takeSome() {
	time.Sleep(upTo(100))
	var names []string
	for _, number := range rand.Perm(12)[:5] {
		names = append(names, fmt.Sprint("contested/", int64(tidelock.Now())/5e9, "/", number))
	}
	options := tidelock.Options{TTL: 500 * time.Millisecond, Limit: 1, Value: s.word(), ManualRenewal: true}
	count, sent := 1+rand.Intn(3), tidelock.Now()
	leases, err := s.client.TryAcquireSome(forever, names, count, options)
	call := event{"op": "acquire", "client": s.label, "outcome": "not_executed", "sent": sent, "ended": tidelock.Now()}
	if errors.Is(err, tidelock.ErrUnknown) || errors.Is(err, tidelock.ErrTooLate) {
		call["outcome"] = "unknown"
	}
	var won []claim
	var tokens []tidelock.Token
	for _, name := range names {
		c := claim{name, options, leases[name]}
		part := call.with(c.terms())
		if c.lease != nil {
			part = part.with(event{"outcome": "done", "token": c.lease.Token(), "safe_until": c.lease.SafeUntil()})
			won, tokens = append(won, c), append(tokens, c.lease.Token())
		}
		s.add(part)
	}
	if err == nil {
		s.add(event{"op": "pool", "name": options.Value, "client": s.label, "holder_count": count, "tokens": tokens, "sent": sent})
	}
	for _, c := range won {
		for c.lease != nil {
			c = s.use(c)
		}
	}
}

func swap(config, folder, author, seed string) {
	stop, h := begin(folder, author, seed)
	hasty, patient := h.witness(config, 20*time.Millisecond), h.witness(config, 5*time.Second)
	a, b := swapper{hasty, hasty.client.Space("audit")}, swapper{patient, patient.client.Space("audit")}
	repeat(stop, a.swap, a.takeSome, b.swap, b.takeSome, b.pair, func() { b.watch(stop) })
	hasty.client.Close()
	patient.client.Close()
	h.end()
}
