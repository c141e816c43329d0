// What one name does, one call at a time, according to docs/leases.md. Lease time may stand still,
// so a lease may end at any moment after its deadline in real time, but never before.

package main

import (
	"flag"
	"math"
)

var drift = flag.Float64("drift", 0, "how much faster than the clients' clock the service's may run")

const mostHolders = 3 // The recorder's highest limit.

type lease struct {
	Holder
	deadline int64
	client   string
}

type state struct {
	leases    [mostHolders]lease // Oldest first; a token of zero ends the list.
	lastToken uint64
	notBefore int64 // What has happened so far cannot have happened before this.
}

// What the calls with no clear outcome may have done to a name, and from when.
type doubts struct {
	ended, revoked map[uint64]int64 // By token.
	unseenHolders  []int64
	waiters        []int64
}

// A step is a call that had a clear outcome.
type step struct {
	*Event
	doubts *doubts
}

func (s step) mayHave(since map[uint64]int64, token uint64) bool {
	at, found := since[token]
	return found && at <= s.Ended
}

func (s step) mayNumber(since []int64, count int) bool {
	return count == 0 || count > 0 && count <= len(since) && since[count-1] <= s.Ended
}

func (s step) deadline() int64 {
	return later(s.Sent+int64(float64(s.ttl())/(1+*drift)), s.SafeUntil)
}

func later(a, b int64) int64 {
	if a > b {
		return a
	}
	return b
}

func (st *state) count() (n int) {
	for n < mostHolders && st.leases[n].Token != 0 {
		n++
	}
	return n
}

func (st *state) find(token uint64, ticket bool) int {
	for i := 0; i < st.count(); i++ {
		if st.leases[i].Token == token && st.leases[i].Ticket == ticket {
			return i
		}
	}
	return -1
}

func (st *state) remove(i int) {
	copy(st.leases[i:], st.leases[i+1:])
	st.leases[mostHolders-1] = lease{}
}

func (st *state) admits(limit int) bool {
	for i := 0; i < st.count(); i++ {
		limit = int(math.Min(float64(limit), float64(st.leases[i].Limit)))
	}
	return st.count() < limit
}

func (st *state) heldBy(client string) bool {
	for i := 0; i < st.count(); i++ {
		if st.leases[i].client == client && !st.leases[i].Ticket {
			return true
		}
	}
	return false
}

func (st *state) grant(s step) bool {
	if s.Token <= st.lastToken || !st.admits(s.Limit) {
		return false
	}
	holder := Holder{Token: s.Token, Value: s.Value, Limit: s.Limit, Ticket: s.Op == "transfer"}
	st.leases[st.count()] = lease{holder, s.deadline(), s.Client}
	st.lastToken = s.Token
	return true
}

// Every state that can follow, after any leases that may have ended by now have done so.
func (st state) successors(s step) (next []state) {
	for ending := 0; ending < 1<<st.count(); ending++ {
		after := st
		for i := st.count() - 1; i >= 0; i-- {
			if ending&(1<<i) == 0 {
				continue
			}
			if !s.mayHave(s.doubts.ended, st.leases[i].Token) {
				after.notBefore = later(after.notBefore, st.leases[i].deadline)
			}
			after.remove(i)
		}
		if after.notBefore <= s.Ended && after.apply(s) {
			if after.notBefore <= s.Sent {
				after.notBefore = 0 // It says nothing more, and equal states are searched once.
			}
			next = append(next, after)
		}
	}
	return next
}

// Whether the call can have had its outcome in this state, which it then changes.
func (st *state) apply(s step) bool {
	switch {
	case s.Op == "get":
		return s.done() && len(s.Holders) == st.count() && s.HolderCount == st.count() && st.shows(s)
	case s.Op == "acquire" && s.Outcome == "busy":
		unseen := s.HolderCount - st.count()
		justified := st.heldBy(s.Client) || !s.Waits && !st.admits(s.Limit) || unseen > 0 || s.WaiterCount > 0
		return justified && s.mayNumber(s.doubts.unseenHolders, unseen) && st.shows(s)
	case s.Op == "acquire":
		// A client may have redeemed a ticket while it waited.
		return s.done() && (s.Waits || !st.heldBy(s.Client)) && st.grant(s)
	}
	i := st.find(s.Presented, s.Op == "redeem")
	if i < 0 {
		return s.Outcome == "gone"
	}
	return st.applyTo(i, s)
}

func (st *state) applyTo(i int, s step) bool {
	held := &st.leases[i]
	if s.Op == "renew" || s.Op == "transfer" {
		if !held.agrees(s, s.Outcome == "revoked") {
			return false
		}
		if held.Revoked {
			return true
		}
	}
	if !s.done() {
		return false
	}
	switch s.Op {
	case "renew":
		held.deadline = later(held.deadline, s.deadline())
	case "revoke":
		held.Revoked = true
	case "release":
		st.remove(i)
	case "transfer", "redeem":
		st.remove(i)
		return st.grant(s)
	}
	return true
}

func (l *lease) agrees(s step, revoked bool) bool {
	l.Revoked = l.Revoked || revoked && s.mayHave(s.doubts.revoked, l.Token)
	return l.Revoked == revoked
}

func (st *state) shows(s step) bool {
	for i, shown := range s.Holders {
		if i >= st.count() || !st.leases[i].agrees(s, shown.Revoked) || st.leases[i].Holder != shown {
			return false
		}
	}
	return (len(s.Holders) > 0) == (s.HolderCount > 0) && s.mayNumber(s.doubts.waiters, s.WaiterCount)
}
