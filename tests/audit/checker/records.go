// The promises of docs/records.md. Revisions give each key's order, so nothing is searched.

package main

func isSighting(e *Event) bool { return e.Op == "record_read" || e.Op == "record_change" }

func isPut(e *Event) bool { return e.Op == "put" || e.Op == "put_unknown" || e.Op == "put_refused" }

// The events that show a record at some revision, or absent at zero.
func showRevisions(h History) History {
	return h.where(func(e *Event) bool { return e.Op == "put" || isSighting(e) })
}

func putsByValue(h History) map[string]*Event {
	puts := map[string]*Event{}
	for _, e := range h.where(isPut) {
		puts[e.Value] = e
	}
	return puts
}

func recordsAreWhatWasPut(h History) error {
	puts, byValue, byRevision := putsByValue(h), map[string]*Event{}, map[uint64]*Event{}
	for _, e := range showRevisions(h).where(func(e *Event) bool { return e.Token != 0 }) {
		put := puts[e.Value]
		if put == nil || put.Name != e.Name || put.Size != e.Size || put.Sent > e.Ended {
			return broken("a record has a value that nobody had put", e)
		}
		if put.Op == "put_refused" {
			return broken("a put that was refused took effect", put, e)
		}
		if other := byValue[e.Value]; other != nil && other.Token != e.Token {
			return broken("a put took effect twice", other, e)
		}
		if other := byRevision[e.Token]; other != nil && other.Value != e.Value {
			return broken("two puts have one revision", other, e)
		}
		byValue[e.Value], byRevision[e.Token] = e, e
	}
	return nil
}

// No call goes behind what an earlier call, or a watcher, has shown. So no confirmed put is lost.
func recordsKeepOneOrder(h History) error {
	for _, calls := range showRevisions(h).byName() {
		ended, newest := calls.sorted(byEnded), &Event{}
		for _, e := range calls.where(func(e *Event) bool { return e.Op != "record_change" }) {
			for ; len(ended) > 0 && ended[0].Ended < e.Sent; ended = ended[1:] {
				if ended[0].Token > newest.Token {
					newest = ended[0]
				}
			}
			if e.Token < newest.Token || e.Op == "put" && e.Token == newest.Token {
				return broken("a call on a record went behind an earlier one", newest, e)
			}
		}
	}
	return nil
}

func swapsBind(h History) error {
	puts := putsByValue(h)
	for _, shown := range showRevisions(h).byName() {
		before := &Event{}
		for _, e := range shown.sorted(func(e *Event) int64 { return int64(e.Token) }) {
			if e.Token == before.Token {
				continue
			}
			if put := puts[e.Value]; put != nil && put.Swaps && before.Token > put.Presented {
				return broken("a swap overwrote a later revision than it named", put, before)
			}
			before = e
		}
	}
	return nil
}

func recordWatchersMissNothing(h History) error {
	last, lastOfKey := map[string]*Event{}, map[[2]string]*Event{}
	for _, e := range h.all("record_change") {
		if before := last[e.Watcher]; before != nil && before.Token >= e.Token {
			return broken("a watcher of records went back", before, e)
		}
		key := [2]string{e.Watcher, e.Name}
		if before := lastOfKey[key]; before != nil && e.Revision != before.Revision+1 {
			return broken("a watcher of records missed a version", before, e)
		}
		last[e.Watcher], lastOfKey[key] = e, e
	}
	return nil
}

// A confirmed put, and a read that shows it.
func putAndRead(h History) (put, read *Event) {
	puts := putsByValue(h)
	read = h.first(func(e *Event) bool {
		put = puts[e.Value]
		return e.Op == "record_read" && put != nil && put.Op == "put" && put.Ended < e.Sent
	})
	return put, read
}

func tearValue(h History) History {
	_, read := putAndRead(h)
	return h.changing(read, func(e *Event) { e.Size++ })
}

func disownPut(h History) History {
	put, _ := putAndRead(h)
	return h.changing(put, func(e *Event) { e.Op = "put_refused" })
}

func putTwice(h History) History {
	_, read := putAndRead(h)
	return h.with(read, func(e *Event) { e.Token = 1 })
}

func losePut(h History) History {
	_, read := putAndRead(h)
	return h.changing(read, func(e *Event) { e.Token = 0 })
}

func ignoreRevision(h History) History {
	swap := h.first(func(e *Event) bool { return e.Op == "put" && e.Presented != 0 })
	return h.changing(swap, func(e *Event) { e.Presented-- })
}

func skipVersion(h History) History {
	change := h.first(func(e *Event) bool { return e.Op == "record_change" })
	return History{change}.with(change, func(e *Event) { e.Sent, e.Token, e.Revision = e.Sent+1, e.Token+2, e.Revision+2 })
}
