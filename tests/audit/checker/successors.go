// The promises of docs/scheduling.md. oneValidHolder judges the local validities of adopters and
// preemptors.

package main

// Each pair of events with these two ops, on one name, must be as it should.
func everyPair(h History, first, second, otherwise string, isRight func(a, b *Event) bool) error {
	seconds := h.all(second).byName()
	for _, a := range h.all(first) {
		for _, b := range seconds[a.Name] {
			if !isRight(a, b) {
				return broken(otherwise, a, b)
			}
		}
	}
	return nil
}

// An adoption keeps the token only after a hand-off, and no rival is granted the name in between.
func adoptionsLeaveNoGap(h History) error {
	handedOff := map[uint64]bool{}
	for _, e := range h.all("hand_off") {
		handedOff[e.Presented] = true
	}
	for _, e := range h.all("adopted") {
		if e.Token < e.Presented || e.Token == e.Presented && !handedOff[e.Token] {
			return broken("an adoption's token fences nobody", e)
		}
	}
	return everyPair(h, "adopted", "admitted", "a rival got in before an adopter", func(a, rival *Event) bool {
		return rival.Token < a.Presented || rival.Token > a.Token
	})
}

func valuesChange(h History) error {
	for _, e := range h.all("value_read") {
		for _, holder := range e.Holders {
			if holder.Token == e.Presented && holder.Value != e.Value {
				return broken("a read showed an old value", e)
			}
		}
	}
	return nil
}

func cordonsRefuseGrants(h History) error {
	return everyPair(h, "cordoned", "admitted", "a cordoned name was granted", func(cordon, grant *Event) bool {
		return grant.Sent < cordon.Sent || grant.Ended > cordon.Ended
	})
}

func conditionsBind(h History) error {
	return everyPair(h, "gave_up", "conditional", "a write ran on a lease that had ended", func(end, write *Event) bool {
		return write.Presented != end.Presented || write.Sent < end.Ended
	})
}

func keepTokenOfAValidHolder(History) History {
	return History{{Op: "adopted", Presented: 1, Token: 1}}
}

func admitRivalInBetween(History) History {
	return History{{Op: "adopted", Presented: 1, Token: 3}, {Op: "admitted", Token: 2}}
}

func showOldValue(History) History {
	return History{{Op: "value_read", Presented: 1, Value: "new", Holders: []Holder{{Token: 1, Value: "old"}}}}
}

func grantInCordon(History) History {
	return History{{Op: "cordoned", Sent: 1, Ended: 4}, {Op: "admitted", Sent: 2, Ended: 3}}
}

func ignoreCondition(History) History {
	return History{{Op: "gave_up", Presented: 1, Ended: 1}, {Op: "conditional", Presented: 1, Sent: 2}}
}
