// P7 and P8 are promises about time, so they are checked on a history of their own, in which only
// one fault strikes at a time.

package main

import (
	"errors"
	"fmt"
	"time"
)

var timelyPromises = []promise{
	{"P7 a running holder stays safe", holdersStaySafe, []forgery{renewLate, renewNoMore, blameBriefDelay}},
	{"P8 a dead holder's lease passes on", leasesPassOn, []forgery{passLate, passBehindTheDead, passNever}},
	{"P6 but not while it believes", heirsWait, []forgery{passEarly}},
}

const (
	soonAfterDeadline = 100 * time.Millisecond
	behindDeadWaiters = 4 * time.Second
	// The probe asks every 5 ms. Of a gap between its answers, what exceeds this is an outage.
	usualGap = 30 * time.Millisecond
)

// A heldStep is two samples of one lease, one after the other. The lease was safe for `reserve` longer
// when the second was taken, so it had lapsed if that is negative.
type heldStep struct {
	before, after *Event
	reserve       time.Duration
}

func heldSteps(h History) (steps []heldStep) {
	last := map[string]*Event{}
	for _, e := range h.all("held") {
		if before := last[e.Name]; before != nil {
			steps = append(steps, heldStep{before, e, time.Duration(before.SafeUntil - e.Sent)})
		}
		last[e.Name] = e
	}
	return steps
}

// How much of the time from `from` to `to` these spans cover.
func covered(spans History, from, to int64) (total time.Duration) {
	for _, span := range spans {
		if begin, end := later(span.Sent, from), -later(-span.Ended, -to); begin < end {
			total += time.Duration(end - begin)
			from = end
		}
	}
	return total
}

// A renewal is due two thirds of a TTL before the lapse. A holder counts as running unless it
// waited for a CPU for half of that time.
func (s heldStep) starved(delays History) bool {
	ttl := s.before.ttl()
	return covered(delays, s.before.SafeUntil-int64(ttl*2/3), s.before.SafeUntil) >= ttl/3
}

func holdersStaySafe(h History) error {
	steps, delays := heldSteps(h), h.all("starved")
	if len(steps) == 0 {
		return errors.New("nobody held a lease")
	}
	for _, step := range steps {
		if step.reserve <= 0 && !step.starved(delays) {
			return broken("a running holder stopped being safe", step.before, step.after)
		}
	}
	return nil
}

// How long after the dead holder's deadline its heir had the lease, and how much of that is excused
// by outages. The deadline is at most a TTL after the answer to the last renewal.
func lateness(h History, succession *Event) (late, outage time.Duration) {
	last := succession.Sent
	gapUntil := func(at int64) {
		outage += time.Duration(later(0, at-last-int64(usualGap)))
		last = at
	}
	for _, e := range h {
		if e.Op == "answered" && e.Name == succession.Name && last < e.Sent && e.Sent < succession.Ended {
			gapUntil(e.Sent)
		}
	}
	gapUntil(succession.Ended)
	return time.Duration(succession.Ended-succession.Sent) - succession.ttl(), outage
}

func leasesPassOn(h History) error {
	if len(h.all("succession")) == 0 {
		return errors.New("no holder died")
	}
	for _, succession := range h.all("succession") {
		bound := soonAfterDeadline
		if succession.WaiterCount > 0 {
			bound = behindDeadWaiters
		}
		if succession.Token == 0 {
			return broken("the live waiter never got the lease", succession)
		}
		if late, outage := lateness(h, succession); late > bound+outage {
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

func summarizeTimely(h History) {
	steps, delays := heldSteps(h), h.all("starved")
	for _, fault := range h.all("fault") {
		least := time.Duration(1 << 62)
		for _, step := range steps {
			if step.after.Sent > fault.Sent && step.before.Sent < fault.Ended && step.reserve < least {
				least = step.reserve
			}
		}
		fmt.Printf("%s: the holders had at least %d ms left, and waited %d ms for a CPU\n", fault.Name,
			least.Milliseconds(), covered(delays, fault.Sent, fault.Ended).Milliseconds())
	}
	for _, succession := range h.all("succession") {
		late, outage := lateness(h, succession)
		fmt.Printf("behind %d dead waiters, a lease passed on after %d ms, with outages of %d ms\n",
			succession.WaiterCount, late.Milliseconds(), outage.Milliseconds())
	}
	excused := 0
	for _, step := range steps {
		if step.reserve <= 0 && step.starved(delays) {
			excused++
		}
	}
	fmt.Printf("%d faults, %d renewals, %d lapses of starved holders\n", len(h.all("fault")), len(steps), excused)
}

// The first two samples of a lease, with the second changed. No delay excuses it.
func forgedStep(h History, change func(before, after *Event)) History {
	step := heldSteps(h)[0]
	return History{step.before}.with(step.after, func(after *Event) { change(step.before, after) })
}

func renewLate(h History) History {
	return forgedStep(h, func(before, after *Event) {
		after.Sent, after.SafeUntil = before.SafeUntil+1, before.SafeUntil+int64(before.ttl())
	})
}

func renewNoMore(h History) History {
	return forgedStep(h, func(before, after *Event) {
		after.Sent, after.SafeUntil = before.SafeUntil+int64(time.Minute), before.SafeUntil
	})
}

func blameBriefDelay(h History) History {
	forged := renewLate(h)
	until := forged[0].SafeUntil
	return forged.with(&Event{Op: "starved", Sent: until - int64(900*time.Millisecond), Ended: until}, func(*Event) {})
}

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

func passNever(h History) History {
	return h.changing(h.all("succession")[0], func(e *Event) { e.Token = 0 })
}

func passEarly(h History) History {
	return h.changing(h.all("succession")[0], func(e *Event) { e.Ended = e.SafeUntil - 1 })
}
