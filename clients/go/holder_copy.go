package tidelock

import (
	"context"
	"sort"
	"strings"
	"time"
)

// A holderCopy has each name's holders, in the order of their tokens. It copies the strings that it keeps,
// since each would otherwise keep a whole piece in memory.
type holderCopy map[string][]Holder

// readHolders also gives the highest revision at which it read any piece.
func readHolders(ctx context.Context, scan *rangeStream, pieces []piece) (holders holderCopy, newest Revision, err error) {
	for holders = (holderCopy{}); err == nil; pieces, err = scan.next(ctx, watchInterval) {
		for _, info := range namesIn(pieces) {
			for _, holder := range info.Holders {
				holder.Value = strings.Clone(holder.Value)
				holders[strings.Clone(info.Name)] = append(holders[info.Name], holder)
			}
		}
		for _, each := range pieces {
			if each.Newest > newest {
				newest = each.Newest
			}
		}
		if scan.wanted.After == afterAllNames {
			break
		}
	}
	return holders, newest, err
}

func (c holderCopy) info(name string) NameInfo {
	return NameInfo{Name: name, HolderCount: uint32(len(c[name])), Holders: append([]Holder(nil), c[name]...)}.withCordon()
}

// apply may be given changes again, in order, that the copy already shows.
func (c holderCopy) apply(change changeRecord) {
	holders := c[change.Name]
	find := func(token Token) (at int, found bool) {
		at = sort.Search(len(holders), func(i int) bool { return holders[i].Token >= token })
		return at, at < len(holders) && holders[at].Token == token
	}
	if at, found := find(change.Replaces); found && change.Replaces != change.Token {
		holders = append(holders[:at], holders[at+1:]...)
	}
	switch at, found := find(change.Token); {
	case change.Kind <= Transferred && change.Token != 0:
		if !found {
			holders = append(holders[:at], append([]Holder{{}}, holders[at:]...)...)
		}
		by := change.By
		if by.Time = by.Time.Truncate(time.Second); found && change.valueOnly {
			by = holders[at].By
		}
		holders[at] = Holder{Token: change.Token, Limit: change.limit, InTransfer: change.Kind == Transferred,
			Revoked: holders[at].Revoked, Value: strings.Clone(change.Value), By: by, InGang: change.InGang}
	case found && change.Kind == Revoked:
		holders[at].Revoked = true
	case found:
		holders = append(holders[:at], holders[at+1:]...)
	}
	if len(holders) == 0 {
		delete(c, change.Name)
	} else {
		c[strings.Clone(change.Name)] = holders
	}
}
