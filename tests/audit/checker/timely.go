// P7 and P8 are promises about time, so they are checked on a history of their own, in which only
// one fault strikes at a time.

package main

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

var timelyPromises = []promise{
	{"P7 a running holder stays safe", holdersStaySafe, []forgery{renewLate, renewNoMore, blameBriefDelay,
		blameAnothersDelay, blameOneFailure, blameLaterOutage, recoverSlowly}},
	{"P7 no running holder's lease expires", noLeaseExpires, []forgery{loseInOutage, loseAfterBriefDelay,
		neverRevive, hideLease, hideHolder}},
	{"P7 the floods were more than was served", floodsOverload, []forgery{serveWholeFlood}},
	{"P8 a dead holder's lease passes on", leasesPassOn, []forgery{passLate, passBehindTheDead, passLateInFlood,
		passLateInHarmlessFault, passLateAfterProxiesFailed, passLateInLongTrouble, passNever}},
	{"P6 but not while it believes", heirsWait, []forgery{passEarly}},
}

const (
	soonAfterDeadline = 100 * time.Millisecond
	behindDeadWaiters = 4 * time.Second
	inTrouble         = 5 * time.Second // And four round trips.
	// The probe asks every 5 ms. Of a gap between its answers, what exceeds this is an outage.
	usualGap = 30 * time.Millisecond
	// Slow disks or links make every call take up to this long, which is no outage.
	slowGap = 500 * time.Millisecond
)

// How long after the dead holder's deadline its heir had the lease, and how much of that is excused
// by outages. The deadline is at most a TTL after the answer to the last renewal.
func lateness(h History, succession *Event) (late, outage time.Duration) {
	late = time.Duration(succession.Ended-succession.Sent) - succession.ttl()
	// One runner's flood is no outage, even if it delays the probe.
	for _, fault := range h.all("fault") {
		if fault.Refused != nil && succession.Sent <= fault.Sent && fault.Sent < succession.Ended {
			return late, 0
		}
	}
	last, usual := succession.Sent, usualGap
	if inflicted(h, "slow", succession) > 0 {
		usual = slowGap
	}
	gapUntil := func(at int64) {
		outage += time.Duration(later(0, at-last-int64(usual)))
		last = at
	}
	for _, e := range h {
		if e.Op == "answered" && e.Name == succession.Name && last < e.Sent && e.Sent < succession.Ended {
			gapUntil(e.Sent)
		}
	}
	gapUntil(succession.Ended)
	return late, outage
}

// The faults that make the service doubt that holders are heard, by a word of their names. The doubt
// outlasts each by up to `more`.
var troubles = []struct {
	fault     string
	more      time.Duration
	roundTrip time.Duration
}{
	{"proxies", 1800 * time.Millisecond, usualGap},
	{"frontends", 1800 * time.Millisecond, usualGap},
	{"disks", 0, slowGap},
	{"network", 0, slowGap},
	{"starve", 0, usualGap},
}

// For how much of the succession the nemesis kept up an outage with that word in its name.
func inflicted(h History, word string, succession *Event) time.Duration {
	faults := h.where(func(e *Event) bool { return e.Outage && strings.Contains(e.Name, word) })
	return covered(faults, succession.Sent, succession.Ended)
}

// Whether trouble explains this lateness. It must be within the promise, and no longer than the doubt.
func isForTrouble(h History, succession *Event, late, outage time.Duration) bool {
	bound := boundOf(succession)
	for _, trouble := range troubles {
		length := inflicted(h, trouble.fault, succession)
		promised := bound - soonAfterDeadline + inTrouble + 4*trouble.roundTrip + outage
		if length > 0 && late <= promised && late <= bound+length+trouble.more {
			return true
		}
	}
	return false
}

func boundOf(succession *Event) time.Duration {
	if succession.WaiterCount > 0 {
		return behindDeadWaiters
	}
	return soonAfterDeadline
}

func leasesPassOn(h History) error {
	if len(h.all("succession")) == 0 {
		return errors.New("no holder died")
	}
	for _, succession := range h.all("succession") {
		if succession.Token == 0 {
			return broken("the live waiter never got the lease", succession)
		}
		late, outage := lateness(h, succession)
		if late > boundOf(succession)+outage && !isForTrouble(h, succession, late, outage) {
			return broken(fmt.Sprintf("it passed on after %v, with outages of %v", late, outage), succession)
		}
	}
	return nil
}

func heirsWait(h History) error {
	for _, succession := range h.all("succession") {
		if succession.Token != 0 && succession.Ended < succession.SafeUntil {
			return broken("a waiter got a lease that its holder still believed in", succession)
		}
	}
	return nil
}

// Without this, a flood that the cluster can simply serve would pass for a test of overload.
func floodsOverload(h History) error {
	for _, fault := range h.all("fault") {
		if fault.Refused != nil && *fault.Refused <= 0 {
			return broken("the frontends had room for a whole flood", fault)
		}
	}
	return nil
}

func summarizeTimely(h History) {
	record, successions := holdersOf(h), h.all("succession")
	for i, fault := range h.all("fault") {
		fmt.Printf("%s:\n  %s\n", fault.Name, record.describe(fault))
		if fault.Refused != nil {
			fmt.Printf("  %d calls were refused\n", *fault.Refused)
		}
		late, outage := lateness(h, successions[i])
		fmt.Printf("  behind %d dead waiters, a lease passed on after %d ms, with outages of %d ms\n",
			successions[i].WaiterCount, late.Milliseconds(), outage.Milliseconds())
		if slow := covered(h.all("slow_sync"), successions[i].Sent, successions[i].Ended); slow > 0 {
			fmt.Printf("  meanwhile the disk spent %d ms in syncs of over 20 ms\n", slow.Milliseconds())
		}
	}
	fmt.Printf("%d faults, %s\n", len(h.all("fault")), record.totals())
}

func serveWholeFlood(History) History { return History{{Op: "fault", Refused: new(int)}} }

// A real succession, made to end `late` after the deadline, while the service answered steadily.
func forgedSuccession(h History, deadWaiters int, late time.Duration) History {
	forged := *h.all("succession")[0]
	forged.WaiterCount, forged.Ended = deadWaiters, forged.Sent+int64(forged.ttl()+late)
	result := History{&forged}
	for at := forged.Sent; at < forged.Ended; at += int64(usualGap) {
		result = append(result, &Event{Op: "answered", Name: forged.Name, Sent: at, Ended: at})
	}
	return result
}

func passLate(h History) History { return forgedSuccession(h, 0, 101*time.Millisecond) }

func passBehindTheDead(h History) History { return forgedSuccession(h, 12, 4001*time.Millisecond) }

// The probe got no answers meanwhile.
func passLateInFlood(h History) History {
	succession, refused := passLate(h)[0], 1
	return History{succession, {Op: "fault", Sent: succession.Sent, Ended: succession.Ended, Refused: &refused}}
}

func passLateBeside(h History, fault string, length, late time.Duration) History {
	forged := forgedSuccession(h, 0, late)
	began := forged[0].Sent + 1
	return forged.adding(Event{Op: "fault", Name: fault, Outage: true, Sent: began, Ended: began + int64(length)})
}

func passLateInHarmlessFault(h History) History {
	return passLateBeside(h, "pause all replicas", time.Second, 101*time.Millisecond)
}

func passLateInLongTrouble(h History) History {
	return passLateBeside(h, "kill all proxies", time.Minute, inTrouble+4*usualGap+time.Millisecond)
}

func passLateAfterProxiesFailed(h History) History {
	return passLateBeside(h, "pause all proxies", time.Second, 2901*time.Millisecond)
}

func passNever(h History) History {
	return h.changing(h.all("succession")[0], func(e *Event) { e.Token = 0 })
}

func passEarly(h History) History {
	return h.changing(h.all("succession")[0], func(e *Event) { e.Ended = e.SafeUntil - 1 })
}
