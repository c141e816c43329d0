package tidelock

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const mostSlicesOut = 80 // Of one call. The largest record has fewer.

// List reads the records of a range, all as of one revision.
func (s Space) List(ctx context.Context, keys Keys, options ListOptions) (Records, error) {
	for giveUpAt := Now().Add(s.client.session.config.RetryFor); ; {
		list, err := s.listOnce(ctx, keys, options)
		if !errors.Is(err, ErrHistoryGone) || options.At != 0 || Now() >= giveUpAt {
			return list, err
		}
	}
}

func (s Space) listOnce(ctx context.Context, keys Keys, options ListOptions) (Records, error) {
	list := Records{Revision: options.At}
	for query := (listRecords{Keys: keys.around()}); ; {
		if query.At = list.Revision; options.Limit != 0 { // One beyond the limit shows whether there are more.
			query.Limit = options.Limit - uint32(len(list.Records)) + 1
		}
		page, err := s.readPage(ctx, keys, query)
		if err != nil {
			return Records{}, err
		}
		list.Revision = page.At
		for _, record := range page.records {
			list.More = keys.contains(record.Key) && options.Limit != 0 && len(list.Records) == int(options.Limit)
			if list.More || !keys.contains(record.Key) {
				return list, nil
			}
			list.Records = append(list.Records, record)
		}
		if len(page.records) > 0 {
			query.Keys.From = page.records[len(page.records)-1].Key + "\x00"
		} else if page.SkipTo != "" {
			query.Keys.From = page.SkipTo
		}
		if !page.More || !keys.contains(query.Keys.From) {
			return list, nil
		}
	}
}

// A RecordWatch gives each committed change once, in order, through any failover. It needs no closing.
// Use it from one goroutine at a time.
type RecordWatch struct {
	// How far it has got. Pass it to Watch to resume, in this process or another.
	Revision Token
	// How often it asks while nothing changes.
	Interval time.Duration

	space Space
	keys  Keys
}

// Watch follows the changes after a revision, such as a list's. Zero stands for the newest.
func (s Space) Watch(ctx context.Context, keys Keys, after Token) (*RecordWatch, error) {
	page, err := s.readPage(ctx, keys, recordChanges{Keys: keys.around(), After: after})
	if err != nil {
		return nil, err
	}
	if after == 0 {
		after = page.At
	}
	return &RecordWatch{after, watchInterval, s, keys}, nil
}

// Next waits for the next changes, oldest first. Those of one commit always come together. After
// ErrNotExecuted, call it again: nothing is lost. It fails with ErrHistoryGone if it has fallen too far behind.
func (w *RecordWatch) Next(ctx context.Context) (changes []Record, err error) {
	for {
		page, err := w.space.readPage(ctx, w.keys, recordChanges{Keys: w.keys.around(), After: w.Revision})
		if err != nil {
			return nil, err
		}
		for _, change := range page.records {
			if w.keys.contains(change.Key) {
				changes = append(changes, change)
			}
		}
		if w.Revision = page.At; len(changes) > 0 {
			return changes, nil
		}
		if !page.More && !w.space.pause(ctx, most(w.Interval, time.Millisecond)) {
			return nil, w.space.client.endOfWatch(ctx)
		}
	}
}

type recordPage struct {
	recordSlice // Its first.
	records     []Record
}

type slicedQuery interface {
	slice(at Token, offset uint32) recordQuery
	work() int64
}

func (q listRecords) slice(at Token, offset uint32) recordQuery {
	q.At, q.Offset = at, offset
	return q
}

func (q listRecords) work() int64 {
	switch {
	case q.Keys.Prefix == nil:
		return 2
	case q.Offset > 0:
		return 4
	}
	return 32
}

func (q recordChanges) work() int64 {
	if q.Offset > 0 {
		return 4
	}
	return 8
}

func (q recordChanges) slice(at Token, offset uint32) recordQuery {
	q.At, q.Offset = at, offset
	return q
}

// readPage reads the first slice, and then the others, many at once. The page may have records beyond keys.
func (s Space) readPage(ctx context.Context, keys Keys, query slicedQuery) (page recordPage, err error) {
	if err = keys.check(); err != nil {
		return page, err
	}
	page.recordSlice, err = expect[recordSlice](s.client.session.read(ctx, recordRead{s.name, query}))
	var slices []recordSlice
	for offset := uint32(sliceBytes); err == nil && offset < page.Size; {
		var others []*task
		for ; offset < page.Size && len(others) < mostSlicesOut; offset += sliceBytes {
			other := newRead(recordRead{s.name, query.slice(page.At, offset)})
			other.isLaterSlice = true
			others = append(others, other)
		}
		var more []recordSlice
		more, err = runAll[recordSlice](ctx, s.client.session, others)
		slices = append(slices, more...)
	}
	if errors.Is(err, ErrHistoryGone) {
		err = &Error{Code: ErrHistoryGone,
			Message: "that history is gone; list the records again, and watch after that list's revision"}
	}
	joined := append(make([]byte, 0, page.Size+sliceBytes), page.Bytes...)
	for i := 0; i < len(slices) && len(joined) == (i+1)*sliceBytes; i++ {
		joined = append(joined, slices[i].Bytes...)
	}
	page.More = page.More || len(joined) < int(page.Size)
	page.records = recordsIn(string(joined[:least(len(joined), int(page.Size))]))
	return page, err
}

// recordsIn leaves out a last record that is not whole.
func recordsIn(page string) (records []Record) {
	for rest := (textReader{rest: page}); rest.rest != ""; {
		in := textReader{rest: rest.text()}
		record := Record{Key: in.text(), Revision: Token(in.number()), Created: Token(in.number()),
			Version: in.number(), Value: in.text()}
		if !in.failed {
			records = append(records, record)
		}
	}
	return records
}

// check finds what the service cannot, since a read names no end, and must fit a datagram.
func (r keyRange) check() error {
	if len(r.From) > mostKeyBytes+1 {
		return &Error{Code: ErrInvalid, Message: fmt.Sprintf("the key is %d bytes long; at most %d are allowed",
			len(r.From), mostKeyBytes)}
	}
	if r.End != nil && *r.End != "" && *r.End < r.From {
		return &Error{Code: ErrInvalid, Message: "the range ends before it begins"}
	}
	return nil
}
