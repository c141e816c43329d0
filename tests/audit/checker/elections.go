// The events of an election, beside its local validities, which oneValidHolder checks like any
// others:
//
//	campaign  a candidate known as Value won the term Token, or zero if it heard of none
//	resign    the term Presented was given up
//	leader    an observer saw the term Token and its Value, or zero if nobody led

package main

import "sort"

// Observers see only real candidates, never a term that is over, and nobody else during a term.
func observersAgree(h History) error {
	candidates := map[string]*Event{}
	for _, e := range h.all("campaign") {
		candidates[e.Value] = e
	}
	validities := h.where(func(e *Event) bool { return e.Op == "belief" && e.Name == "election" })
	past := h.where(func(e *Event) bool {
		return e.Op == "campaign" || e.Op == "resign" || e.Op == "leader"
	}).sorted(byEnded)

	var oldestPossible uint64
	for _, seen := range h.all("leader") {
		for ; len(past) > 0 && past[0].Ended < seen.Sent; past = past[1:] {
			for _, term := range []uint64{past[0].Token, past[0].Presented + 1} {
				if term > oldestPossible {
					oldestPossible = term
				}
			}
		}
		next := sort.Search(len(validities), func(i int) bool { return validities[i].Sent > seen.Sent })
		if next > 0 && validities[next-1].Ended >= seen.Ended && validities[next-1].Token != seen.Token {
			return broken("an observer missed the one who was leading", validities[next-1], seen)
		}
		if seen.Token == 0 {
			continue
		}
		if seen.Token < oldestPossible {
			return broken("an observer saw a term that was over", seen)
		}
		if candidate := candidates[seen.Value]; candidate == nil || candidate.Sent > seen.Ended {
			return broken("the leader was no candidate", seen)
		}
	}
	return nil
}

func someLeader(h History) *Event {
	return h.first(func(e *Event) bool { return e.Op == "leader" && e.Token != 0 })
}

func seeFormerLeader(h History) History {
	end := h[len(h)-1].Sent
	return h.with(someLeader(h), func(e *Event) { e.Sent, e.Ended = end, end })
}

func seeStranger(h History) History {
	return h.with(someLeader(h), func(e *Event) { e.Value = "stranger" })
}

func seeNobody(h History) History {
	term := h.first(func(e *Event) bool { return e.Op == "belief" && e.Name == "election" })
	return h.with(term, func(e *Event) { e.Op, e.Token = "leader", 0 })
}
