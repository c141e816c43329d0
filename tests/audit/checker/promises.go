package main

import (
	"errors"
	"fmt"
	"sort"
	"strings"
)

type promise struct {
	name      string
	check     func(History) error
	forgeries []forgery // Each breaks this promise, and the check must notice.
}

var promises = append([]promise{
	{"P1 nothing saved is lost", nothingLost, []forgery{loseLease, undoRelease}},
	{"P2 one order", oneOrder, []forgery{denyLiveLease, readStale, grantTwice, expireEarly}},
	{"P2 watchers see that order", watchersAgree, []forgery{skipChange, repeatChange, inventChange}},
	{"P2 mirrors are exact", mirrorsAgree, []forgery{keepInMirror, dropFromMirror}},
	{"P3 at most once", atMostOnce, []forgery{executeTwice, refuseOwnRetry}},
	{"P4 executed or not", executedOrNot, []forgery{disownGrant}},
	{"P5 progress when able", progress, []forgery{stall, neverExpire}},
	{"P5 an outage expires nobody", outagesExpireNobody, []forgery{expireInOutage}},
	{"a dropped lease expires", droppedLeasesExpire, []forgery{keepDroppedLease}},
	{"P6 a margin for drift", marginsKept, []forgery{dropMargin}},
	{"P6 tokens rise", tokensRise, []forgery{reuseToken, swapTokens}},
	{"P6 one believer", oneValidHolder, []forgery{claimValidityTooLong}},
	{"observers see the leader", observersAgree, []forgery{seeFormerLeader, seeStranger, seeNobody}},
}, append(recordPromises, schedulingPromises...)...)

var recordPromises = []promise{
	{"records are what was put", recordsAreWhatWasPut, []forgery{tearValue, disownPut, putTwice}},
	{"records keep one order", recordsKeepOneOrder, []forgery{losePut}},
	{"a swap binds", swapsBind, []forgery{ignoreRevision}},
	{"watchers of records miss nothing", recordWatchersMissNothing, []forgery{skipVersion}},
}

var schedulingPromises = []promise{
	{"an adoption leaves no gap", adoptionsLeaveNoGap, []forgery{keepTokenOfAValidHolder, admitRivalInBetween}},
	{"a value changes", valuesChange, []forgery{showOldValue}},
	{"a cordon refuses grants", cordonsRefuseGrants, []forgery{grantInCordon}},
	{"a condition binds", conditionsBind, []forgery{ignoreCondition}},
	{"a gang is whole", gangsAreWhole, []forgery{grantHalfAGang}},
	{"a gang ends as one", gangsEndAsOne, []forgery{keepAMember}},
}

const kept, contested = "kept/", "contested/"

func broken(what string, evidence ...*Event) error {
	for _, e := range evidence {
		what += "\n  " + e.String()
	}
	return errors.New(what)
}

func census(h History, prefix string) (*Event, error) {
	for _, e := range h.all("census") {
		if e.Name == prefix {
			return e, nil
		}
	}
	return nil, fmt.Errorf("there is no census of %s", prefix)
}

// The census has each kept lease that was granted and not released, and none that was released.
func nothingLost(h History) error {
	count, err := census(h, kept)
	if err != nil {
		return err
	}
	for _, calls := range h.where(func(e *Event) bool { return strings.HasPrefix(e.Name, kept) }).byName() {
		grant, last := calls[0], calls[len(calls)-1]
		if grant.Op != "acquire" || !grant.done() {
			continue
		}
		there := last.Sent == count.Sent && last.Holders[0].Token == grant.Token
		release := "not_executed"
		for _, e := range calls.all("release") {
			release = e.Outcome
		}
		if !(release == "unknown" || release == "done" && !there || release == "not_executed" && there) {
			return broken("a saved write was lost", calls...)
		}
	}
	return nil
}

// Each watcher is told of changes in order and once, of the same ones as the others, of no lease
// that nobody asked for, and of every grant between its first and its last.
func watchersAgree(h History) error {
	asked := map[claim]bool{}
	for _, call := range h.where((*Event).claims) {
		asked[claimOf(call)] = true
	}
	revisions, previous := map[uint64]*Event{}, map[string]*Event{}
	toldOf := map[string][]uint64{}
	for _, e := range h.all("change") {
		if before := previous[e.Watcher]; before != nil && before.Revision >= e.Revision {
			return broken("a watcher's revisions do not rise", before, e)
		}
		if other := revisions[e.Revision]; other != nil && (other.Token != e.Token || other.Name != e.Name) {
			return broken("one revision names two changes", other, e)
		}
		previous[e.Watcher], revisions[e.Revision] = e, e
		for _, holder := range e.Holders {
			if !asked[claim{e.Name, holder.Value, holder.Ticket}] {
				return broken("nobody asked for this lease", e)
			}
			toldOf[e.Watcher] = append(toldOf[e.Watcher], holder.Token)
		}
	}
	for _, grant := range append(knownGrants(h), unwittingGrants(h)...) {
		for watcher, tokens := range toldOf {
			i := sort.Search(len(tokens), func(i int) bool { return tokens[i] >= grant.Token })
			if i > 0 && i < len(tokens) && tokens[i] != grant.Token && strings.HasPrefix(grant.Name, contested) {
				return broken(watcher+" was not told of a grant", grant)
			}
		}
	}
	return nil
}

// Whatever anybody saw of a call's effect is the one result that it had.
func atMostOnce(h History) error {
	seen := sightings(h)
	for _, call := range h.where(func(e *Event) bool { return e.claims() && !e.Waits }) {
		effects := seen[claimOf(call)]
		if len(effects) > 1 {
			return broken("one call made two leases", call, effects[0].by, effects[1].by)
		}
		unclear := call.doubtful() || call.Outcome == "not_executed"
		if len(effects) == 1 && !unclear && effects[0].token != call.Token {
			return broken("a call's answer is not what it did", call, effects[0].by)
		}
	}
	return nil
}

// Nobody ever saw a lease or ticket from a call that was refused or not executed. For other writes
// oneOrder shows the same, since it must explain the history without them.
func executedOrNot(h History) error {
	seen := sightings(h)
	for _, call := range h.where(func(e *Event) bool { return e.claims() && !e.done() && !e.doubtful() }) {
		if effects := seen[claimOf(call)]; effects != nil {
			return broken("a call that was said to have done nothing took effect", call, effects[0].by)
		}
	}
	return nil
}

// Every demand was met, and no lease outlived its holder for good.
func progress(h History) error {
	grants := knownGrants(h)
demands:
	for _, demand := range h.all("progress") {
		for len(grants) > 0 && grants[0].Sent < demand.Sent {
			grants = grants[1:]
		}
		for _, grant := range grants {
			if grant.Ended <= demand.Ended {
				continue demands
			}
		}
		return broken("nothing was granted while the service had no excuse", demand)
	}
	count, err := census(h, contested)
	if err == nil && count.HolderCount > 0 {
		return broken("short leases never expired", count)
	}
	return err
}

// Over all names, no token is given twice, and each is above all those given before it was asked for.
func tokensRise(h History) error {
	grants := append(knownGrants(h), unwittingGrants(h)...)
	owners := map[uint64]*Event{}
	finished, highest := grants.sorted(byEnded), &Event{}
	for _, grant := range grants.sorted(bySent) {
		if other := owners[grant.Token]; other != nil {
			return broken("a token was given twice", other, grant)
		}
		owners[grant.Token] = grant
		for ; len(finished) > 0 && finished[0].Ended < grant.Sent; finished = finished[1:] {
			if finished[0].Token > highest.Token {
				highest = finished[0]
			}
		}
		if grant.Token <= highest.Token {
			return broken("a later grant has a lower token", highest, grant)
		}
	}
	return nil
}

// At no moment do more clients believe in a name than one of their limits allows.
func oneValidHolder(h History) error {
	for _, validities := range h.all("belief").byName() {
		var holders History
		for _, validity := range validities {
			holders = append(holders.where(func(e *Event) bool { return e.Ended > validity.Sent }), validity)
			for _, holder := range holders {
				if len(holders) > holder.Limit {
					return broken("beliefs overlap", holders...)
				}
			}
		}
	}
	return nil
}
