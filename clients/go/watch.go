package tidelock

import (
	"context"
	"time"
)

const watchInterval = 100 * time.Millisecond

// A Watch gives each change to the names under a prefix once, in order, through any failover. The
// service soon forgets one that is not used, so it needs no closing. Use it from one goroutine at a time.
type Watch struct {
	// How far it has got. Pass it to WatchAfter to resume, in this process or another.
	Revision Revision
	// Changes are pushed. Where they cannot be, as during a failover, it asks this often.
	Interval time.Duration

	stream *rangeStream
}

// Watch follows the changes from now on. To keep a copy of some names, use Mirror.
func (c *Client) Watch(ctx context.Context, prefix string) (*Watch, error) {
	stream := c.newStream(readRange{Prefix: prefix})
	if _, err := stream.read(ctx, 0); err != nil {
		return nil, err
	}
	return &Watch{Revision: revisionAt(stream.wanted.After), Interval: watchInterval, stream: stream}, nil
}

// WatchAfter follows the changes after a revision.
func (c *Client) WatchAfter(prefix string, after Revision) *Watch {
	return &Watch{Revision: after, Interval: watchInterval, stream: c.newStream(readRange{Prefix: prefix})}
}

// Next waits for the next changes. After ErrNotExecuted, call it again: nothing is lost. It fails with
// ErrHistoryGone if it has fallen too far behind.
func (w *Watch) Next(ctx context.Context) ([]Change, error) {
	if after := positionOf(w.Revision); after != w.stream.wanted.After {
		w.stream = w.stream.client.newStream(readRange{Prefix: w.stream.wanted.Prefix, After: after})
	}
	for {
		var news []Change
		pieces, err := w.stream.next(ctx, w.Interval)
		eachChange(pieces, func(record changeRecord) { news = append(news, record.Change) })
		if w.Revision = revisionAt(w.stream.wanted.After); err != nil || len(news) > 0 {
			for i, change := range news {
				news[i] = change.refined()
			}
			return news, err
		}
	}
}

// List gives a page of the names in use that start with prefix and sort after after. Unless next
// is empty there are more pages, even if this one has no names: pass it as after.
func (c *Client) List(ctx context.Context, prefix, after string) (names []NameInfo, next string, err error) {
	began, wanted := Now(), readRange{Subject: subjectNames, Prefix: prefix, After: after}
	first, err := expect[piece](c.session.read(ctx, wanted))
	if err != nil {
		return nil, "", err
	}
	var pieces []piece
	if first.More {
		pieces = c.pullPage(ctx, wanted, first, leastTimeout+2*least(Now().Sub(began), 250*time.Millisecond))
	}
	if len(pieces) == 0 {
		pieces = []piece{first}
	}
	if last := pieces[len(pieces)-1]; last.More {
		next = last.Through
	}
	return namesIn(pieces), next, nil
}

// Scan calls visit with each name in use that starts with prefix, in byte order, until visit returns false.
// It reads ahead, and so is several times as fast as List for many names. Each name is read at some moment
// of the call.
func (c *Client) Scan(ctx context.Context, prefix string, visit func(NameInfo) bool) error {
	stream := c.newStream(readRange{Subject: subjectNames, Prefix: prefix})
	for after := ""; after != afterAllNames; {
		pieces, err := stream.next(ctx, watchInterval)
		if err != nil || !visitAll(namesIn(pieces), visit) {
			return err
		}
		after = stream.wanted.After
	}
	return nil
}

func visitAll(names []NameInfo, visit func(NameInfo) bool) bool {
	for _, info := range names {
		if !visit(info) {
			return false
		}
	}
	return true
}
