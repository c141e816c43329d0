// The two halves of P7.

package main

import (
	"errors"
	"fmt"
	"sort"
	"strings"
	"time"
)

// Every local validity must be back this soon after an outage.
const recovery = 5 * time.Second

// A heldStep is two samples of one lease, one after the other. The lease was safe for `reserve` longer
// when the second was taken, so it had lapsed if that is negative.
type heldStep struct {
	before, after *Event
	reserve       time.Duration
}

// What a history says of its holders.
type holders struct {
	steps   []heldStep
	last    map[string]*Event  // The last sample of each lease.
	delays  map[string]History // Of each holder and server.
	outages History
}

func holdersOf(h History) holders {
	r := holders{last: map[string]*Event{}, delays: map[string]History{}}
	for _, e := range h {
		switch {
		case e.Op == "held" || e.Op == "lost":
			if before := r.last[e.Name]; before != nil {
				r.steps = append(r.steps, heldStep{before, e, time.Duration(before.SafeUntil - e.Sent)})
			}
			r.last[e.Name] = e
		case e.Op == "starved":
			r.delays[e.Client] = append(r.delays[e.Client], e)
		case e.Op == "fault" && e.Outage:
			r.outages = append(r.outages, e)
		}
	}
	return r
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
func (r holders) starved(sample *Event) bool {
	ttl := sample.ttl()
	return covered(r.delays[sample.Client], sample.SafeUntil-int64(ttl*2/3), sample.SafeUntil) >= ttl/3
}

func (r holders) inOutage(s heldStep) bool {
	for _, outage := range r.outages {
		if outage.Sent < s.before.SafeUntil && s.after.Sent <= outage.Ended+int64(recovery) {
			return true
		}
	}
	return false
}

func holdersStaySafe(h History) error {
	r := holdersOf(h)
	if len(r.steps) == 0 {
		return errors.New("nobody held a lease")
	}
	for _, step := range r.steps {
		if step.reserve <= 0 && !r.inOutage(step) && !r.starved(step.before) {
			return broken("a running holder stopped being safe", step.before, step.after)
		}
	}
	return nil
}

// An expired lease cannot be renewed. So a lease that is safe at the end has never expired, whatever
// its library reported on the way.
func noLeaseExpires(h History) error {
	r, leases := holdersOf(h), map[string]int{}
	for _, last := range r.last {
		leases[last.Client]++
		if (last.Op == "lost" || last.SafeUntil <= last.Sent) && !r.starved(last) {
			return broken("a running holder's lease expired, or was not safe again at the end", last)
		}
	}
	for _, holder := range h.all("holder") {
		if leases[holder.Client] != holder.HolderCount {
			return broken(fmt.Sprintf("only %d of a holder's leases are on record", leases[holder.Client]), holder)
		}
	}
	return nil
}

// For the reader: the least that each holder had left, and who waited longest for a CPU.
func (r holders) describe(fault *Event) string {
	least := map[string]time.Duration{}
	var back int64
	for _, step := range r.steps {
		if step.after.Sent > fault.Sent && step.before.Sent < fault.Ended {
			if old, seen := least[step.before.Client]; !seen || step.reserve < old {
				least[step.before.Client] = step.reserve
			}
		}
		if fault.Outage && step.reserve <= 0 && step.before.SafeUntil < fault.Ended+int64(recovery) {
			back = later(back, step.after.Sent-fault.Ended)
		}
	}
	var parts []string
	for client, left := range least {
		parts = append(parts, fmt.Sprint(client, " ", left.Milliseconds()))
	}
	sort.Strings(parts)
	text := "ms left: " + strings.Join(parts, ", ")
	if back > 0 {
		text += fmt.Sprintf("; all safe again %d ms after it", back/1e6)
	}
	worst, longest := "", time.Duration(0)
	for process, delays := range r.delays {
		if waited := covered(delays, fault.Sent, fault.Ended); waited > longest {
			worst, longest = process, waited
		}
	}
	if longest > 0 {
		text += fmt.Sprintf("; %s waited %d ms for a CPU", worst, longest.Milliseconds())
	}
	return text
}

func (r holders) totals() string {
	inOutages, ofStarved, others, lost := 0, 0, 0, 0
	for _, step := range r.steps {
		if step.after.Op == "lost" {
			lost++
		}
		switch {
		case step.reserve > 0:
		case r.inOutage(step):
			inOutages++
		case r.starved(step.before):
			ofStarved++
		default:
			others++
		}
	}
	return fmt.Sprintf("%d leases, %d renewals, %d leases lost; lapses: %d in outages, %d of starved holders, %d others",
		len(r.last), len(r.steps), lost, inOutages, ofStarved, others)
}

// The first sample of a lease, and a second that comes `late` after the first one's local validity
// ended.
func forgedLapse(h History, late time.Duration) (forged History, lapse int64) {
	before := h.first(func(e *Event) bool { return e.Op == "held" })
	return History{before}.with(before, func(after *Event) {
		after.Sent = before.SafeUntil + int64(late)
		after.SafeUntil = after.Sent + int64(time.Second)
	}), before.SafeUntil
}

func (h History) adding(e Event) History { return h.with(&e, func(*Event) {}) }

func renewLate(h History) History {
	forged, _ := forgedLapse(h, 1)
	return forged
}

func renewNoMore(h History) History {
	forged, lapse := forgedLapse(h, time.Minute)
	forged[1].SafeUntil = lapse
	return forged
}

func delayBefore(lapse int64, client string, length time.Duration) Event {
	return Event{Op: "starved", Client: client, Sent: lapse - int64(length), Ended: lapse}
}

func blameBriefDelay(h History) History {
	forged, lapse := forgedLapse(h, 1)
	return forged.adding(delayBefore(lapse, forged[0].Client, 900*time.Millisecond))
}

func blameAnothersDelay(h History) History {
	forged, lapse := forgedLapse(h, 1)
	return forged.adding(delayBefore(lapse, "replica-0", 2*time.Second))
}

func blameOneFailure(h History) History {
	forged, lapse := forgedLapse(h, 1)
	return forged.adding(Event{Op: "fault", Sent: forged[0].Sent, Ended: lapse})
}

func blameLaterOutage(h History) History {
	forged, lapse := forgedLapse(h, time.Second)
	return forged.adding(Event{Op: "fault", Outage: true, Sent: lapse + 1, Ended: forged[1].Sent})
}

func recoverSlowly(h History) History {
	forged, lapse := forgedLapse(h, recovery+1)
	return forged.adding(Event{Op: "fault", Outage: true, Sent: forged[0].Sent, Ended: lapse})
}

func loseInOutage(h History) History {
	forged, lapse := forgedLapse(h, time.Second)
	forged[1].Op, forged[1].SafeUntil = "lost", lapse
	return forged.adding(Event{Op: "fault", Outage: true, Sent: forged[0].Sent, Ended: forged[1].Sent})
}

func loseAfterBriefDelay(h History) History {
	forged, lapse := forgedLapse(h, time.Second)
	forged[1].Op, forged[1].SafeUntil = "lost", lapse
	return forged.adding(delayBefore(lapse, forged[0].Client, 900*time.Millisecond))
}

// The library never says that the lease is lost, but no renewal succeeds either.
func neverRevive(h History) History {
	forged := renewNoMore(h)
	return forged.adding(Event{Op: "fault", Outage: true, Sent: forged[0].Sent, Ended: forged[1].Sent})
}

func hideLease(h History) History {
	name := h.first(func(e *Event) bool { return e.Op == "held" }).Name
	return h.where(func(e *Event) bool { return e.Name != name })
}

func hideHolder(h History) History {
	holder := h.all("holder")[0]
	return h.where(func(e *Event) bool { return e == holder || e.Client != holder.Client })
}
