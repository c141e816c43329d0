package main

import (
	"fmt"
	"runtime"
	"time"

	"github.com/anishathalye/porcupine"
)

const searchLimit = 5 * time.Minute // For one name. Running out of it is a failure.

var model = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{state{}} },
	Step: func(before, call, _ any) (after []any) {
		for _, next := range before.(state).successors(call.(step)) {
			after = append(after, next)
		}
		return after
	},
}).ToModel()

// P2. Linearizability is local, so each name is searched by itself.
func oneOrder(h History) error {
	names := h.where(func(e *Event) bool { return e.Outcome != "" }).byName()
	verdicts := make(chan error, len(names))
	turns := make(chan struct{}, runtime.GOMAXPROCS(0))
	for name, calls := range names {
		turns <- struct{}{}
		go func(name string, calls History) {
			verdicts <- search(name, operations(calls))
			<-turns
		}(name, calls)
	}
	for range names {
		if err := <-verdicts; err != nil {
			return err
		}
	}
	return nil
}

// A call with no clear outcome could stay open for ever, which makes the search exponential.
// Instead it becomes a grant if somebody saw one, and otherwise a doubt, which the model allows for.
func operations(calls History) (ops []porcupine.Operation) {
	d := &doubts{ended: map[uint64]int64{}, revoked: map[uint64]int64{}}
	add := func(e *Event) {
		ops = append(ops, porcupine.Operation{Input: step{e, d}, Call: e.Sent, Return: e.Ended})
	}
	for _, grant := range unwittingGrants(calls) {
		add(grant)
	}
	for _, e := range calls {
		if e.doubtful() {
			d.note(e)
		}
		if e.Waits { // Twice, since it may leave a place behind and join again.
			d.waiters = append(d.waiters, e.Sent, e.Sent)
		}
		switch e.Outcome {
		case "unknown", "too_late", "wait_over", "not_executed":
		default:
			add(e)
		}
	}
	return ops
}

func (d *doubts) note(e *Event) {
	first := func(since map[uint64]int64) {
		if _, found := since[e.Presented]; !found {
			since[e.Presented] = e.Sent
		}
	}
	switch e.Op {
	case "release", "transfer", "redeem":
		first(d.ended)
	case "revoke":
		first(d.revoked)
	}
	if e.claims() {
		d.unseenHolders = append(d.unseenHolders, e.Sent)
	}
}

func search(name string, ops []porcupine.Operation) error {
	switch porcupine.CheckOperationsTimeout(model, ops, searchLimit) {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		return fmt.Errorf("no order explains the calls on %s; the longest cannot go on with\n  %v",
			name, firstUnexplained(ops))
	}
	return fmt.Errorf("the search for an order of the calls on %s took too long", name)
}

func firstUnexplained(ops []porcupine.Operation) *Event {
	_, info := porcupine.CheckOperationsVerbose(model, ops, searchLimit)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	explained := map[int]bool{}
	for _, i := range longest {
		explained[i] = true
	}
	var rest History
	for i, op := range ops {
		if !explained[i] {
			rest = append(rest, op.Input.(step).Event)
		}
	}
	return rest.sorted(byEnded)[0]
}
