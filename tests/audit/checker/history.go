package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"
	"time"
)

// An Event is one line of a history. Times are nanoseconds on one machine's tidelock::Clock.
//
// Most events are calls: acquire, redeem, renew, release, transfer, revoke, validate and get.
// A renew with no TTL stands for all that a library's keep-alives did to one lease. The others are
//
//	       belief      from Sent to Ended, a client took the lease Token to be safe
//		progress  from Sent on, the service had no excuse; the demand was met or given up at Ended
//		census    after all other calls, HolderCount names were in use under the prefix Name;
//		          each also appears as a get
//		change    Watcher was told of Revision, which is about Token; if that is new, it is in Holders;
//		          it Ends a lease or a ticket, or none
//		mirrored  at Revision, a mirror had these Tokens under Name
//		outage    from Sent to Ended, no replica ran; the lease on Name was granted before, and left to expire
//		overdue   by Sent, lease time had run for three TTLs since a running client dropped its lease on Name
//		fault     for the reader
//
// These are for successors.go:
//
//	hand_off     the holder of Presented had stopped believing, and was about to hand it off
//	adopted      the lease Presented was adopted as Token
//	admitted     a plain acquire was granted Token
//	value_read   a read, after the lease Presented had been given Value
//	cordoned     from Sent to Ended, Name was cordoned
//	gave_up      by Ended, the lease Presented had been released
//	conditional  a write succeeded on the condition that Presented held Name
//
// These are for gangs.go:
//
//	gang          the lease Token had asked for HolderCount names, and was given Holders
//	member_after  a validation of the member Presented, after its gang's release or transfer; Token is zero if it failed
//
// These are for records.go. Name is a key, Value and Size describe a value, and Token is its revision:
//
//	put, put_unknown, put_refused  a put; if it Swaps, Presented was its if_revision
//	record_read, record_change     a list, or Watcher, showed the record with the version Revision
//
// These are for version_4.go:
//
//	pair_read       a list showed the records in Holders, which only ever change together
//	anchor_read     an answer showed HolderCount of an anchor's Size records; it cannot expire before SafeUntil
//	anchor_deleted  a watcher saw HolderCount of them deleted at the revision Token
//	pool            a call with the count HolderCount was granted Tokens
//
// A history for P7 and P8 has no calls, but
//
//		holder      from Sent on, the process Client held HolderCount leases, which its library renews
//		held        at Sent, Client's lease on Name was safe until SafeUntil
//		lost        at Sent, Client had learned that the service had ended its lease on Name
//	       fault       from Sent to Ended; local validities may lapse in an Outage; in a flood, calls were Refused
//		starved     from Sent to Ended, a thread of the holder or server Client waited for a CPU
//		succession  a holder renewed for the last time at Sent; the live waiter, behind WaiterCount dead
//		            ones, got Token at Ended
//		answered    at Sent, the client of the live waiter for Name got an answer to an urgent call
//
// A trial (tests/promises) has calls and holders, and
//
//		trial   at Sent, the first event; the cluster's max_ttl is TTLMillis
//		probe   a large write and a large read by Client, with the default timeouts
//		demand  from Sent to Ended, the service promised what Name says: see trials.go
//	       loss    from Sent to Ended, committed writes were lost, and the operator went on without them
//		return  from Sent to Ended, the operator went back to the disks from before a loss
//		roll    from Sent to Ended, while the holders ran, their names were read; each that was in use is `listed`
//		abandoned  there was no service at the end, and so no census
type Event struct {
	Op          string
	Name        string
	Client      string `json:",omitempty"`
	Sent, Ended int64

	// What was asked. No two calls that make a lease on one name have the same Value.
	Presented uint64 `json:",omitempty"` // The token of the lease or ticket that the call is about.
	Value     string `json:",omitempty"`
	Limit     int    `json:",omitempty"`
	TTLMillis int64  `json:"ttl_ms,omitempty"`
	Waits     bool   `json:",omitempty"`

	// How it ended: done, busy, gone, revoked, not_executed, wait_over, too_late or unknown.
	Outcome     string   `json:",omitempty"`
	Token       uint64   `json:",omitempty"` // Of the new lease or ticket.
	SafeUntil   int64    `json:"safe_until,omitempty"`
	HolderCount int      `json:"holder_count,omitempty"`
	WaiterCount int      `json:"waiter_count,omitempty"`
	Holders     []Holder `json:",omitempty"` // All for a get, the oldest for a refusal.

	Watcher  string   `json:",omitempty"`
	Revision uint64   `json:",omitempty"`
	Ends     uint64   `json:",omitempty"`
	Tokens   []uint64 `json:",omitempty"`

	Swaps bool `json:",omitempty"`
	Size  int  `json:",omitempty"`

	Outage  bool `json:",omitempty"`
	Refused *int `json:",omitempty"`
}

// A Holder is a lease or a ticket, as others see it.
type Holder struct {
	Token   uint64
	Value   string
	Limit   int
	Ticket  bool
	Revoked bool
}

// A History is in the order of Sent.
type History []*Event

func (e *Event) String() string {
	text, _ := json.Marshal(e)
	return string(text)
}

func (e *Event) done() bool { return e.Outcome == "done" }

// Whether it asks for a new token.
func (e *Event) claims() bool { return e.Op == "acquire" || e.Op == "redeem" || e.Op == "transfer" }

// Whether it may have had an effect that its caller never learned of. A waiter may win its offer
// too late, give it back and win another.
func (e *Event) doubtful() bool {
	return e.Outcome == "unknown" || e.Outcome == "too_late" || e.Waits && e.done()
}

func (e *Event) ttl() time.Duration { return time.Duration(e.TTLMillis) * time.Millisecond }

func (h History) where(wanted func(*Event) bool) (found History) {
	for _, e := range h {
		if wanted(e) {
			found = append(found, e)
		}
	}
	return found
}

func (h History) all(op string) History {
	return h.where(func(e *Event) bool { return e.Op == op })
}

func (h History) byName() map[string]History {
	names := map[string]History{}
	for _, e := range h {
		names[e.Name] = append(names[e.Name], e)
	}
	return names
}

func (h History) sorted(by func(*Event) int64) History {
	result := append(History{}, h...)
	sort.SliceStable(result, func(i, j int) bool { return by(result[i]) < by(result[j]) })
	return result
}

func bySent(e *Event) int64  { return e.Sent }
func byEnded(e *Event) int64 { return e.Ended }

func readHistory(folder string) (History, error) {
	files, _ := filepath.Glob(filepath.Join(folder, "*.jsonl"))
	if len(files) == 0 {
		return nil, fmt.Errorf("%s has no .jsonl files", folder)
	}
	var history History
	for _, file := range files {
		part, err := readPart(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		history = append(history, part...)
	}
	return history.sorted(bySent), nil
}

func readPart(path string) (part History, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for {
		event := new(Event)
		if err := decoder.Decode(event); err == io.EOF {
			return nil, fmt.Errorf("its recorder did not finish")
		} else if err != nil {
			return nil, err
		}
		if event.Op == "end" {
			return part, nil
		}
		part = append(part, event)
	}
}
