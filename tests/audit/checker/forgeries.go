// A check that cannot fail proves nothing. So after a history has passed, it is doctored in each of
// these ways, and must then be rejected.

package main

import (
	"sort"
	"strings"
)

// A forgery returns a doctored copy. It panics if the history is too poor to have a place for it.
type forgery func(History) History

func (h History) first(wanted func(*Event) bool) *Event {
	for _, e := range h {
		if wanted(e) {
			return e
		}
	}
	panic("the history has too little in it to be doctored")
}

// The history with one more event: a changed copy of the original.
func (h History) with(original *Event, change func(*Event)) History {
	forged := *original
	change(&forged)
	at := sort.Search(len(h), func(i int) bool { return h[i].Sent >= forged.Sent })
	return append(append(h[:at:at], &forged), h[at:]...)
}

func (h History) without(unwanted *Event) History {
	return h.where(func(e *Event) bool { return e != unwanted })
}

func (h History) changing(original *Event, change func(*Event)) History {
	return h.without(original).with(original, change)
}

// The events of a name on which an exclusive lease was granted, and released before its deadline.
func tenure(h History, prefix string) (calls History, grant, release *Event) {
	grants := map[uint64]*Event{}
	release = h.first(func(e *Event) bool {
		if e.Op == "acquire" && e.done() && e.Limit == 1 && strings.HasPrefix(e.Name, prefix) {
			grants[e.Token] = e
		}
		grant = grants[e.Presented]
		return e.Op == "release" && e.done() && grant != nil && e.Ended < grant.SafeUntil
	})
	return h.where(func(e *Event) bool { return e.Name == grant.Name }), grant, release
}

// Makes an event a get that shows the lease of this grant.
func showing(grant *Event, at int64) func(*Event) {
	return func(e *Event) {
		*e = Event{Op: "get", Name: grant.Name, Sent: at, Ended: at, Outcome: "done", HolderCount: 1,
			Holders: []Holder{{Token: grant.Token, Value: grant.Value, Limit: grant.Limit}}}
	}
}

// A kept lease's grant, and its line in the census.
func keptLease(h History) (grant, read *Event) {
	names := h.byName()
	read = h.first(func(e *Event) bool {
		calls := names[e.Name]
		return e.Op == "get" && strings.HasPrefix(e.Name, kept) && len(calls) == 2 && calls[0].done()
	})
	return names[read.Name][0], read
}

func loseLease(h History) History {
	_, read := keptLease(h)
	return h.without(read)
}

func undoRelease(h History) History {
	_, grant, _ := tenure(h, kept)
	count, _ := census(h, kept)
	return h.with(grant, showing(grant, count.Sent))
}

func denyLiveLease(h History) History {
	calls, grant, release := tenure(h, contested)
	return calls.with(release, func(e *Event) {
		e.Op, e.Outcome, e.Sent, e.Ended = "validate", "gone", grant.Ended+1, grant.Ended+1
	})
}

func readStale(h History) History {
	calls, grant, release := tenure(h, contested)
	return calls.with(grant, showing(grant, release.Ended+1))
}

func grantTwice(h History) History {
	grant, _ := keptLease(h)
	return History{grant}.with(grant, func(e *Event) { e.Token, e.Value = e.Token+1, "rival" })
}

// The name's other calls are left out, since one of them may have ended the lease.
func expireEarly(h History) History {
	_, grant, release := tenure(h, contested)
	return History{grant, release}.changing(release, func(e *Event) { e.Outcome = "gone" })
}

// Of the grants that their callers know of, the second that some watcher was told of before a third.
func secondChange(h History) *Event {
	known := map[uint64]bool{}
	for _, grant := range knownGrants(h) {
		known[grant.Token] = true
	}
	told := map[string]History{}
	third := h.all("change").first(func(e *Event) bool {
		if e.Holders != nil && known[e.Token] {
			told[e.Watcher] = append(told[e.Watcher], e)
		}
		return len(told[e.Watcher]) == 3
	})
	return told[third.Watcher][1]
}

func skipChange(h History) History   { return h.without(secondChange(h)) }
func repeatChange(h History) History { return h.with(secondChange(h), func(*Event) {}) }

func inventChange(h History) History {
	return h.changing(secondChange(h), func(e *Event) { e.Holders = []Holder{{Token: e.Token, Value: "phantom"}} })
}

func executeTwice(h History) History {
	grant, read := keptLease(h)
	again := *grant
	again.Token++
	return h.with(read, showing(&again, read.Sent))
}

func refuseOwnRetry(h History) History {
	grant, read := keptLease(h)
	return h.changing(grant, func(e *Event) { e.Outcome, e.Token, e.Holders = "busy", 0, read.Holders })
}

func disownGrant(h History) History {
	grant, _ := keptLease(h)
	return h.changing(grant, func(e *Event) { e.Outcome, e.Token = "not_executed", 0 })
}

func stall(h History) History {
	demand := h.all("progress")[0]
	return h.where(func(e *Event) bool { return e == demand || e.Sent < demand.Sent || e.Sent > demand.Ended })
}

func neverExpire(h History) History {
	count, _ := census(h, contested)
	return h.changing(count, func(e *Event) { e.HolderCount = 1 })
}

func reuseToken(h History) History {
	return h.with(knownGrants(h)[0], func(e *Event) { e.Name = "elsewhere" })
}

func swapTokens(h History) History {
	grants := knownGrants(h)
	early, late := grants[0], grants[len(grants)-1]
	return h.changing(early, func(e *Event) { e.Token = late.Token }).
		changing(late, func(e *Event) { e.Token = early.Token })
}

func claimValidityTooLong(h History) History {
	exclusive := map[string]*Event{}
	next := h.all("belief").first(func(e *Event) bool {
		if exclusive[e.Name] == nil && e.Limit == 1 {
			exclusive[e.Name] = e
			return false
		}
		return exclusive[e.Name] != nil
	})
	return h.changing(exclusive[next.Name], func(e *Event) { e.Ended = next.Sent + 1 })
}
