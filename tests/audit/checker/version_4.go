// The promises of commits, anchors (docs/records.md) and counts (docs/scheduling.md).

package main

// A trial that has records is held to these.
var version4Promises = append([]promise{
	{"a commit is whole", commitsAreWhole, []forgery{tearPair}},
	{"an anchor lasts its TTL", anchorsLast, []forgery{expireAnchorEarly}},
	{"an anchor ends whole, and for good", anchorsEndWhole, []forgery{deletePartOfAnAnchor, reviveAnchor}},
	{"a count is exact", countsAreExact, []forgery{grantTooFew}},
}, recordPromises...)

func commitsAreWhole(h History) error {
	for _, e := range h.all("pair_read") {
		if len(e.Holders) != 2 || e.Holders[0] != e.Holders[1] {
			return broken("a list showed part of a commit", e)
		}
	}
	return nil
}

func anchorsLast(h History) error {
	for _, e := range h.all("anchor_read") {
		if e.HolderCount == 0 && e.Ended < e.SafeUntil {
			return broken("an anchor ended before its TTL had passed", e)
		}
	}
	return nil
}

func anchorsEndWhole(h History) error {
	ended := map[string]*Event{}
	for _, e := range h.where(func(e *Event) bool { return e.Op == "anchor_read" || e.Op == "anchor_deleted" }) {
		if e.HolderCount != 0 && e.HolderCount != e.Size {
			return broken("only some of an anchor's records were deleted", e)
		}
		if end := ended[e.Name]; e.Op == "anchor_deleted" || e.HolderCount == 0 {
			if end == nil || e.Ended < end.Ended {
				ended[e.Name] = e
			}
		} else if end != nil && end.Ended < e.Sent {
			return broken("an anchor came back", end, e)
		}
	}
	return nil
}

// executedOrNot shows that it left nothing on the other names.
func countsAreExact(h History) error {
	for _, e := range h.all("pool") {
		if len(e.Tokens) != e.HolderCount {
			return broken("a call got another number of names than its count", e)
		}
	}
	return nil
}

func (h History) firstOf(op string) *Event { return h.first(func(e *Event) bool { return e.Op == op }) }

func tearPair(h History) History {
	return h.changing(h.firstOf("pair_read"), func(e *Event) { e.Holders = []Holder{e.Holders[0], {Token: 1}} })
}

func liveAnchor(h History) *Event {
	return h.first(func(e *Event) bool { return e.Op == "anchor_read" && e.HolderCount > 0 && e.Ended < e.SafeUntil })
}

func expireAnchorEarly(h History) History {
	return h.changing(liveAnchor(h), func(e *Event) { e.HolderCount = 0 })
}

func deletePartOfAnAnchor(h History) History {
	return h.changing(h.firstOf("anchor_deleted"), func(e *Event) { e.HolderCount-- })
}

func reviveAnchor(h History) History {
	return h.with(h.firstOf("anchor_deleted"), func(e *Event) { e.Op, e.Sent = "anchor_read", e.Ended+1 })
}

func grantTooFew(h History) History {
	return h.changing(h.firstOf("pool"), func(e *Event) { e.Tokens = e.Tokens[1:] })
}
