package main

import "time"

// How much of an outage may count as lease time, according to docs/leases.md.
const countedOfAnOutage = 100 * time.Millisecond

// How much of each outage must have counted, for its lease to be gone when it was.
func outages(h History) (counted map[*Event]time.Duration) {
	names, counted := h.where(func(e *Event) bool { return e.Outcome != "" }).byName(), map[*Event]time.Duration{}
	for _, outage := range h.all("outage") {
		calls := names[outage.Name]
		if grant, last := calls[0], calls[len(calls)-1]; last.Outcome == "gone" {
			served := outage.Sent - grant.Sent + last.Ended - outage.Ended
			counted[outage] = grant.ttl() - time.Duration(served)
		}
	}
	return counted
}

func outagesExpireNobody(h History) error {
	all := outages(h)
	if len(all) < len(h.all("outage")) {
		return broken("a lease never expired after an outage")
	}
	for outage, counted := range all {
		if counted > countedOfAnOutage {
			return broken(counted.String()+" of an outage counted against a lease", outage)
		}
	}
	return nil
}

// A client that goes on keeping its other leases alive does not keep one that it has dropped.
func droppedLeasesExpire(h History) error {
	overdue := map[string]*Event{}
	for _, e := range h.all("overdue") {
		overdue[e.Name] = e
	}
	for _, e := range h.all("validate") {
		if since := overdue[e.Name]; since != nil && e.done() && e.Sent >= since.Sent {
			return broken("a dropped lease was kept alive", since, e)
		}
	}
	return nil
}

// No local validity reaches into the margin that is there for the drift of clocks.
func marginsKept(h History) error {
	for _, e := range h.where(func(e *Event) bool { return e.SafeUntil != 0 && e.Op != "renew" }) {
		if e.SafeUntil > e.Ended+int64(e.ttl()-e.ttl()/100-time.Millisecond) {
			return broken("a belief leaves no margin", e)
		}
	}
	return nil
}

// Renewals of one lease that overlap and give the same limit were answered by one request.
func sharedRenewals(h History) (count int) {
	type answer struct{ token, until int64 }
	first := map[answer]*Event{}
	for _, e := range h.where(func(e *Event) bool { return e.Op == "renew" && e.done() }) {
		key := answer{int64(e.Presented), e.SafeUntil}
		if twin := first[key]; twin != nil && twin.Ended > e.Sent {
			count++
		}
		first[key] = e
	}
	return count
}

func expireInOutage(h History) History {
	grant, _ := keptLease(h)
	end := grant.Sent + int64(grant.ttl())
	return History{grant,
		{Op: "outage", Name: grant.Name, Sent: grant.Ended, Ended: end},
		{Op: "validate", Name: grant.Name, Sent: end, Ended: end, Outcome: "gone"}}
}

func keepDroppedLease(h History) History {
	grant, read := keptLease(h)
	return History{grant,
		{Op: "overdue", Name: grant.Name, Sent: read.Sent},
		{Op: "validate", Name: grant.Name, Sent: read.Sent, Ended: read.Ended, Outcome: "done"}}
}

func dropMargin(h History) History {
	grant, _ := keptLease(h)
	return h.changing(grant, func(e *Event) { e.SafeUntil = e.Sent + int64(e.ttl()) })
}
