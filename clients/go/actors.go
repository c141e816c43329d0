package tidelock

import (
	"context"
	"net/netip"
	"strings"
	"time"
)

// An Actor is who did something. A field is zero if the service does not know it: see docs/audit.md.
type Actor struct {
	Principal string
	Host      string    // An IP address, or "CALLER via GATEWAY" with the addresses of both.
	Time      time.Time // On the sequencer's clock. A holder's or a waiter's is a whole second.
}

// A Waiter is in a name's wait queue.
type Waiter struct {
	Place Token // It fences nothing.
	By    Actor
}

type (
	actor struct {
		Principal, Host   string
		UnixMillis        uint64
		InGang, ValueOnly bool
	}
	inspect struct {
		Get         get
		OnlyWaiters bool
	}
	inspected struct {
		Info    NameInfo
		Holders []actor
		Waiters []struct {
			Waiter Token
			By     actor
		}
	}
)

// Waiters gives only waiters: those whose Place is above after. Page on as for GetAfter.
func (c *Client) Waiters(ctx context.Context, name string, after Token) (NameInfo, error) {
	found, err := expect[inspected](c.session.read(ctx, inspect{get{name, after}, true}))
	return found.info(), err
}

func (s *session) inspect(ctx context.Context, request get) (NameInfo, error) {
	found, err := expect[inspected](s.read(ctx, inspect{Get: request}))
	return found.info(), err
}

func (found inspected) info() NameInfo {
	var texts actorTexts
	for i, by := range found.Holders[:least(len(found.Holders), len(found.Info.Holders))] {
		found.Info.Holders[i].By, found.Info.Holders[i].InGang = texts.of(by), by.InGang
	}
	for _, each := range found.Waiters {
		found.Info.Waiters = append(found.Info.Waiters, Waiter{each.Waiter, texts.of(each.By)})
	}
	return found.Info.withCordon()
}

func decodeActor(encoded string) actor {
	in := textReader{rest: encoded}
	return actor{in.text(), in.text(), in.number(), in.number() != 0, in.number() != 0}
}

// actorTexts makes Actors whose strings share no memory with a piece. Neighbours share theirs if they can.
type actorTexts struct {
	address string
	last    Actor
}

func (t *actorTexts) of(by actor) Actor {
	if by.Principal != t.last.Principal {
		t.last.Principal = strings.Clone(by.Principal)
	}
	if by.Host != t.address {
		t.address, t.last.Host = by.Host, hostText(by.Host)
	}
	if t.last.Time = (time.Time{}); by.UnixMillis != 0 {
		t.last.Time = time.UnixMilli(int64(by.UnixMillis))
	}
	return t.last
}

func hostText(host string) string {
	if len(host) == 32 {
		return hostText(host[:16]) + " via " + hostText(host[16:])
	}
	if address, ok := netip.AddrFromSlice([]byte(host)); ok {
		return address.Unmap().String()
	}
	return ""
}
