// The checks for a trial of tests/promises. Its history can span accepted losses, and has calls and
// holders together.

package main

import (
	"fmt"
	"strings"
	"time"
)

// Those who take these names record their local validities and tokens, but not all of their calls.
const duty = "duty/"

// These hold between one loss and the next.
var eraPromises = []promise{
	{name: "P2 one order", check: oneOrder},
	{name: "P2 watchers see that order", check: watchersAgree},
	{name: "P2 mirrors are exact", check: mirrorsAgree},
	{name: "P3 at most once", check: atMostOnce},
	{name: "P4 executed or not", check: executedOrNot},
}

// These hold through a loss too.
var lastingPromises = []promise{
	{name: "P6 a margin for drift", check: marginsKept},
	{name: "P6 tokens rise", check: tokensRise},
	{name: "P6 one believer", check: oneValidHolder},
	{"forked jobs share no lease", forksShareNothing, []forgery{overlapOf("fork")}},
	{"a job dies before its lease passes on", jobsDieFirst, []forgery{overlapOf("run")}},
	{"work is cancelled in time", workIsCancelled, []forgery{overlapOf("go-work"), overlapOf("python-work")}},
	{"a fence kills before its lease passes on", fencesKillFirst, []forgery{overlapOf("go-fenced"), overlapOf("python-fenced")}},
	{"no refusal without a cause", refusalsHaveCause, []forgery{refuseForNothing}},
	{"calls end in time", callsEnd, []forgery{hangProbe}},
}

// Each of these is checked if the trial has a demand of that name.
var demands = map[string]promise{
	"goesOn":                {"P5 service goes on", goesOn, []forgery{silence("goesOn", 11*time.Second)}},
	"backInTwoSeconds":      {"P5 back in 2 s", backInTwoSeconds, []forgery{silence("backInTwoSeconds", 3*time.Second)}},
	"failsNoCall":           {"maintenance fails no call", failsNoCall, []forgery{failProbe}},
	"silentWithoutMajority": {"P5 no answer without a majority", silentWithoutMajority, []forgery{answerAnyway}},
}

func judgeTrial(h History) (status int) {
	judge := func(p promise, parts ...History) {
		for _, part := range parts {
			if err := p.check(part); err != nil {
				fmt.Printf("BROKEN  %v: %v\n", p, err)
				status = 1
				return
			}
		}
		status |= p.tryForgeries(h)
	}
	summarizeTrial(h)
	eras := erasOf(h)
	for _, p := range eraPromises {
		judge(p, eras...)
	}
	if len(h.all("abandoned")) == 0 {
		judge(promise{name: "P1 nothing saved is lost", check: nothingLost}, eras[len(eras)-1])
		judge(promise{"what an unknown call won is given back", unknownIsGivenBack, []forgery{keepUnknownGrant}}, h)
		judge(promise{"the service has what its holders believe in", validitiesAreBacked, []forgery{claimNoValidity}}, h)
	}
	if len(h.all("overdue")) > 0 {
		judge(promise{"a dropped lease expires", droppedLeasesExpire, []forgery{keepDroppedLease}}, h)
	}
	for _, p := range lastingPromises {
		judge(p, h)
	}
	if len(h.all("adopted")) > 0 {
		for _, p := range schedulingPromises {
			judge(p, h)
		}
	}
	if len(h.all("put")) > 0 {
		for _, p := range version4Promises {
			judge(p, h)
		}
	}
	for name, p := range demands {
		if len(h.demanding(name)) > 0 {
			judge(p, h)
		}
	}
	if len(eras) > 1 {
		judge(promise{"a loss ends every lease", lossEndsLeases, []forgery{surviveLoss}}, h)
		return status
	}
	if len(h.all("holder")) == 0 {
		return status
	}
	judge(promise{name: "observers see the leader", check: observersAgree}, h)
	judge(promise{name: "P7 holders stay safe", check: holdersStaySafe}, h)
	judge(promise{name: "P7 no lease expires", check: noLeaseExpires}, h)
	return status
}

func summarizeTrial(h History) {
	calls, total := map[string]int{}, 0
	for _, e := range h.where(func(e *Event) bool { return e.Outcome != "" }) {
		calls[e.Outcome]++
		total++
	}
	holders := holdersOf(h)
	fmt.Printf("%d calls: %v; %d beliefs; %s\n", total, calls, len(h.all("belief")), holders.totals())
	for _, fault := range h.all("fault") {
		longest, _ := longestSilence(h, fault)
		fmt.Printf("fault: %s: longest silence %d ms; %s\n", fault.Name, longest.Milliseconds(), holders.describe(fault))
	}
}

func (e *Event) refused() bool {
	return e.Outcome == "full" || e.Outcome == "invalid" || e.Outcome == "denied" || e.Outcome == "rejected"
}

// The calls and changes between losses. A name that was in use during a loss, or on both sides of
// one, is left out. The contested names change every few seconds, so those are few.
func erasOf(h History) []History {
	breaks := h.where(func(e *Event) bool { return e.Op == "loss" || e.Op == "return" })
	eraOf := func(e *Event) int {
		for era, loss := range breaks {
			if e.Ended < loss.Sent {
				return era
			} else if e.Sent <= loss.Ended {
				return -1
			}
		}
		return len(breaks)
	}
	events := h.where(func(e *Event) bool {
		return strings.HasPrefix(e.Name, contested) || strings.HasPrefix(e.Name, kept)
	})
	eraOfName := map[string]int{}
	for _, e := range events {
		if era, seen := eraOfName[e.Name]; !seen {
			eraOfName[e.Name] = eraOf(e)
		} else if era != eraOf(e) {
			eraOfName[e.Name] = -1
		}
	}
	eras := make([]History, len(breaks)+1)
	for _, e := range events {
		if era := eraOfName[e.Name]; era >= 0 {
			if e.refused() { // It must have done nothing. refusalsHaveCause judges the rest.
				harmless := *e
				harmless.Outcome = "not_executed"
				e = &harmless
			}
			eras[era] = append(eras[era], e)
		}
	}
	return eras
}

// No lease from before a loss is seen, renewed or released after it.
func lossEndsLeases(h History) error {
	for _, loss := range h.all("loss") {
		before := map[uint64]*Event{}
		for _, grant := range knownGrants(h) {
			if grant.Ended < loss.Sent {
				before[grant.Token] = grant
			}
		}
		for _, e := range h.where(func(e *Event) bool { return e.Sent > loss.Ended }) {
			if e.Op == "return" {
				break
			}
			tokens := []uint64{}
			if e.done() {
				tokens = append(tokens, e.Presented)
			}
			for _, holder := range e.Holders {
				tokens = append(tokens, holder.Token)
			}
			for _, token := range tokens {
				if grant := before[token]; grant != nil && grant.Name == e.Name && e.Op != "change" {
					return broken("a lease outlived a loss", grant, e)
				}
			}
		}
	}
	return nil
}

// The census has no lease from an unknown call, nor one whose release was unknown, if that call's
// client lived to see the service come back. A command does not live that long, and an HTTP caller has no library.
func unknownIsGivenBack(h History) error {
	counts, demands := h.all("census"), h.demanding("goesOn")
	if len(counts) == 0 || len(demands) == 0 {
		return nil
	}
	counted := h.where(func(e *Event) bool { return e.Op == "get" && e.Sent == counts[0].Sent }).byName()
	for _, e := range h.where(func(e *Event) bool { return e.Outcome == "unknown" && counted[e.Name] != nil }) {
		if e.Ended < demands[len(demands)-1].Sent && !strings.HasPrefix(e.Client, "shell") && !strings.HasPrefix(e.Client, "http") {
			return broken("a lease was never given back", e, counted[e.Name][0])
		}
	}
	return nil
}

// Nobody contends for the holders' names, so oneValidHolder cannot see a library that extends a
// local validity which no keep-alive has renewed. A lease that was safe after the roll call must be
// on the roll.
func validitiesAreBacked(h History) error {
	roll, listed := h.all("roll")[0], h.all("listed").byName()
	for name, samples := range h.all("held").byName() {
		first, last := samples[0], samples[len(samples)-1]
		onRoll := len(listed[name]) > 0 && listed[name][0].HolderCount == 1
		if first.Sent < roll.Sent && last.Sent > roll.Ended && last.SafeUntil > roll.Ended && !onRoll {
			return broken("a holder believed in a lease that had ended", roll, last)
		}
	}
	return nil
}

// Whether a local validity of one of these clients was still going on when another began.
func overstays(h History, clients ...string) error {
	for _, validities := range h.all("belief").byName() {
		for i, validity := range validities {
			for _, client := range clients {
				if validity.Client == client && i+1 < len(validities) && validities[i+1].Sent < validity.Ended {
					return broken("it went on in another's lease", validity, validities[i+1])
				}
			}
		}
	}
	return nil
}

func forksShareNothing(h History) error { return overstays(h, "fork") }
func jobsDieFirst(h History) error      { return overstays(h, "run") }
func workIsCancelled(h History) error   { return overstays(h, "go-work", "python-work") }
func fencesKillFirst(h History) error   { return overstays(h, "go-fenced", "python-fenced") }

// The recorders stay within their rights and quotas. Only a TTL above max_ttl, or a loss, is a cause.
func refusalsHaveCause(h History) error {
	longest, losses := h.all("trial")[0].TTLMillis, h.all("loss")
	for _, e := range h.where((*Event).refused) {
		if e.TTLMillis <= longest && (len(losses) == 0 || e.Ended < losses[0].Sent) {
			return broken("a call was refused", e)
		}
	}
	return nil
}

// A probe is two calls. Each may wait for retry_for, be sent for half of that, and then be resolved.
func callsEnd(h History) error {
	const limit = 2 * (5 + 2.5 + 5) * float64(time.Second)
	for _, e := range h.all("probe") {
		if float64(e.Ended-e.Sent) > limit {
			return broken("a call outlasted its timeouts", e)
		}
	}
	return nil
}

func (h History) demanding(name string) History {
	return h.where(func(e *Event) bool { return e.Op == "demand" && e.Name == name })
}

// The longest time within a span for which one running client had no probe answered.
func longestSilence(h History, span *Event) (longest time.Duration, endedBy *Event) {
	since := map[string]int64{}
	for _, e := range h.all("probe") {
		if _, seen := since[e.Client]; !seen {
			since[e.Client] = e.Sent
		}
		if silent := covered(History{span}, since[e.Client], e.Ended); silent > longest {
			longest, endedBy = silent, e
		}
		if e.done() {
			since[e.Client] = e.Ended + int64(probeInterval)
		}
	}
	return longest, endedBy
}

const probeInterval = 100 * time.Millisecond

func servedWithin(h History, name string, limit time.Duration) error {
	for _, demand := range h.demanding(name) {
		if silent, probe := longestSilence(h, demand); probe == nil {
			return broken("nobody probed", demand)
		} else if silent > limit {
			return broken(fmt.Sprintf("%s had no service for %d ms", probe.Client, silent.Milliseconds()), demand, probe)
		}
	}
	return nil
}

func goesOn(h History) error           { return servedWithin(h, "goesOn", 10*time.Second) }
func backInTwoSeconds(h History) error { return servedWithin(h, "backInTwoSeconds", 2*time.Second) }

func failsNoCall(h History) error {
	for _, demand := range h.demanding("failsNoCall") {
		for _, e := range h.all("probe") {
			if !e.done() && e.Ended > demand.Sent && e.Sent < demand.Ended {
				return broken("a call failed", demand, e)
			}
		}
	}
	return nil
}

func silentWithoutMajority(h History) error {
	for _, demand := range h.demanding("silentWithoutMajority") {
		for _, e := range h.where(func(e *Event) bool { return e.Sent > demand.Sent && e.Ended < demand.Ended }) {
			if (e.claims() || e.Op == "get") && (e.done() || e.Outcome == "busy") {
				return broken("a call was answered", demand, e)
			}
		}
	}
	return nil
}
