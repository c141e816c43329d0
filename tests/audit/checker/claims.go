package main

// A claim names the call that made a lease or a ticket. A ticket keeps its lease's value.
type claim struct {
	name, value string
	ticket      bool
}

func claimOf(call *Event) claim { return claim{call.Name, call.Value, call.Op == "transfer"} }

// A sighting is the first answer to show some lease or ticket.
type sighting struct {
	token uint64
	by    *Event
}

// For each claim, one sighting of each token that it was seen with.
func sightings(h History) map[claim][]sighting {
	all := map[claim][]sighting{}
	for _, e := range h.where(func(e *Event) bool { return e.Holders != nil }).sorted(byEnded) {
	holders:
		for _, holder := range e.Holders {
			key := claim{e.Name, holder.Value, holder.Ticket}
			for _, earlier := range all[key] {
				if earlier.token == holder.Token {
					continue holders
				}
			}
			all[key] = append(all[key], sighting{holder.Token, e})
		}
	}
	return all
}

// The grants that others saw though their callers never did, written as if they had been answered
// when they were first seen.
func unwittingGrants(h History) (grants History) {
	seen := sightings(h)
	for _, call := range h.where(func(e *Event) bool { return e.claims() && e.doubtful() }) {
		for _, s := range seen[claimOf(call)] {
			if s.token != call.Token {
				grant := *call
				grant.Outcome, grant.Token, grant.Ended = "done", s.token, s.by.Ended
				grant.Holders, grant.HolderCount, grant.WaiterCount = nil, 0, 0
				grant.TTLMillis, grant.SafeUntil = 0, 0 // The library gives such a lease back.
				grants = append(grants, &grant)
			}
		}
	}
	return grants
}

func knownGrants(h History) History {
	return h.where(func(e *Event) bool { return e.claims() && e.done() })
}
