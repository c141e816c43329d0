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
		passLateInHarmlessFault, passLateAfterProxiesFailed, passNever}},
	{withinTheFault, faultsBoundTheDelay, []forgery{passLateAfterOutage}},
	{"P6 but not while it believes", heirsWait, []forgery{passEarly}},
}

const (
	soonAfterDeadline = 100 * time.Millisecond
	behindDeadWaiters = 4 * time.Second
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

// A broken promise that docs/known-issues.md describes.
type knownIssue struct{ error }

const proxiesIssues = `"A dead holder's lease can pass on many seconds late" and "After most frontends were down"`

// The entries that explain a late handover, by a word of the fault's name. Each explains a delay
// of up to the fault's length and `more`.
var knownDelays = []struct {
	fault, issue string
	more         time.Duration
}{
	{"proxies", proxiesIssues, 1800 * time.Millisecond},
	{"disks", `"While every sync takes over"`, 0},
	{"network", `"While every link is slow"`, 0},
	{"starve", `"In an overload, and in the backlog after an outage"`, 0},
}

// For how much of the succession the nemesis kept up an outage with that word in its name.
func inflicted(h History, word string, succession *Event) time.Duration {
	faults := h.where(func(e *Event) bool { return e.Outage && strings.Contains(e.Name, word) })
	return covered(faults, succession.Sent, succession.Ended)
}

// The entry that explains this much delay beyond the promise's bound, or "".
func issueBehind(h History, succession *Event, delay time.Duration) string {
	for _, known := range knownDelays {
		if length := inflicted(h, known.fault, succession); length > 0 && delay <= length+known.more {
			return known.issue
		}
	}
	return ""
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
	var known []string
	for _, succession := range h.all("succession") {
		bound := boundOf(succession)
		if succession.Token == 0 {
			return broken("the live waiter never got the lease", succession)
		}
		late, outage := lateness(h, succession)
		if late <= bound+outage {
			continue
		}
		complaint := fmt.Sprintf("it passed on after %v, with outages of %v", late, outage)
		issue := issueBehind(h, succession, late-bound)
		if issue == "" {
			return broken(complaint, succession)
		}
		known = append(known, complaint+": see "+issue)
	}
	if known != nil {
		return knownIssue{errors.New(strings.Join(known, "\n  "))}
	}
	if len(h.where(func(e *Event) bool { return e.Name == "kill all proxies" })) > 0 {
		return errors.New("a known issue is gone, so take it out of knownDelays: " + proxiesIssues)
	}
	return nil
}

const withinTheFault = "P8 a fault delays it by no more than its own length"

func faultsBoundTheDelay(h History) error {
	for _, succession := range h.all("succession") {
		late, outage := lateness(h, succession)
		if length := inflicted(h, "", succession); late > boundOf(succession)+outage && late > boundOf(succession)+length {
			return broken(fmt.Sprintf("it passed on after %v, with faults of %v", late, length), succession)
		}
	}
	return nil
}

// The verdict on a real history, in which withinTheFault is expected to be broken. Dead waiters hide that.
func (p promise) verdictOn(h History) error {
	const issue = `"After most frontends were down"`
	err := p.check(h)
	if p.name != withinTheFault {
		return err
	}
	if err != nil {
		return knownIssue{fmt.Errorf("%w\n  see %s", err, issue)}
	}
	for _, succession := range h.all("succession") {
		if succession.WaiterCount == 0 && inflicted(h, "pause all proxies", succession) > 0 {
			return errors.New("a known issue is gone, so take it out of verdictOn: " + issue)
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

func passLateBeside(h History, fault string, late time.Duration) History {
	forged := forgedSuccession(h, 0, late)
	began := forged[0].Sent + 1
	return forged.adding(Event{Op: "fault", Name: fault, Outage: true, Sent: began, Ended: began + int64(time.Second)})
}

func passLateInHarmlessFault(h History) History {
	return passLateBeside(h, "pause all replicas", 101*time.Millisecond)
}

func passLateAfterOutage(h History) History {
	return passLateBeside(h, "pause all proxies", 1101*time.Millisecond)
}

func passLateAfterProxiesFailed(h History) History {
	return passLateBeside(h, "pause all proxies", 2901*time.Millisecond)
}

func passNever(h History) History {
	return h.changing(h.all("succession")[0], func(e *Event) { e.Token = 0 })
}

func passEarly(h History) History {
	return h.changing(h.all("succession")[0], func(e *Event) { e.Ended = e.SafeUntil - 1 })
}
