package tidelock

import (
	"context"
	"errors"
	"math"
	"sort"
	"strings"
	"sync"
	"time"
)

const (
	mostRecentChanges   = 100_000
	loadsBeforeAFailure = 5
	owedChangesPause    = 20 * time.Millisecond
)

// A Mirror is a local copy of who holds the names under a prefix, which keeps itself up to date. It has
// every holder of each name, but neither Remaining nor WaiterCount, which no change follows. It is always
// exact for its revision, and may be behind: never take it as proof that a lease is held. It retries after
// any failure, until it or its client is closed. Any goroutine may use it.
type Mirror struct {
	client *Client
	prefix string
	open   context.Context
	stop   func()

	mu          sync.Mutex
	holders     holderCopy // Nil until it is first loaded.
	revision    Revision
	recent      []changedName // The changes after recentAfter.
	recentAfter Revision
	needed      Revision // By a Sync.
	hurry       func()   // Ends the present wait for changes.
	news        *mirrorNews
}

type changedName struct {
	revision Revision
	name     string
}

// A mirrorNews is done when the mirror has moved on, or has met a failure.
type mirrorNews struct {
	done chan struct{}
	err  error
}

// A MirrorUpdate says what has changed in a Mirror.
type MirrorUpdate struct {
	Revision Revision // Of the mirror.
	Names    []string // In byte order.
	// Any name may have changed, and Names is empty: the mirror has been loaded since, or has had over
	// 100,000 changes.
	Everything bool
}

// Mirror returns once the copy is loaded. The mirror outlives ctx.
func (c *Client) Mirror(ctx context.Context, prefix string) (*Mirror, error) {
	m := &Mirror{client: c, prefix: prefix, hurry: func() {}, news: &mirrorNews{done: make(chan struct{})}}
	m.open, m.stop = context.WithCancel(c.open)
	m.mu.Lock()
	defer m.mu.Unlock()
	go m.run()
	if err := m.await(ctx, func() bool { return m.holders != nil }); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Close stops the mirror. It can still be read.
func (m *Mirror) Close() { m.stop() }

// Revision says how far the mirror has got.
func (m *Mirror) Revision() Revision {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.revision
}

// Get sends nothing. A free name has no holders.
func (m *Mirror) Get(name string) NameInfo {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.holders.info(name)
}

// Snapshot gives the held names that start with prefix, in byte order, as they were at one revision.
// A watch after that revision goes on from there.
func (m *Mirror) Snapshot(prefix string) (names []NameInfo, revision Revision) {
	m.mu.Lock()
	for name := range m.holders {
		if strings.HasPrefix(name, prefix) {
			names = append(names, m.holders.info(name))
		}
	}
	revision = m.revision
	m.mu.Unlock()
	sort.Slice(names, func(i, j int) bool { return names[i].Name < names[j].Name })
	return names, revision
}

// Next waits for a change after that revision. Begin with zero, and go on with each update's Revision. It
// returns any error that the mirror meets meanwhile, such as an outage or the loss of its right.
func (m *Mirror) Next(ctx context.Context, after Revision) (MirrorUpdate, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	since := func() []changedName {
		return m.recent[sort.Search(len(m.recent), func(i int) bool { return m.recent[i].revision > after }):]
	}
	if err := m.await(ctx, func() bool { return after < m.recentAfter || len(since()) > 0 }); err != nil {
		return MirrorUpdate{Revision: after}, err
	}
	update := MirrorUpdate{Revision: m.revision, Everything: after < m.recentAfter}
	if update.Everything {
		return update, nil
	}
	seen := map[string]bool{}
	for _, change := range since() {
		if !seen[change.name] {
			seen[change.name], update.Names = true, append(update.Names, change.name)
		}
	}
	sort.Strings(update.Names)
	return update, nil
}

// Sync waits until the mirror reflects every call that had ended before this one began.
func (m *Mirror) Sync(ctx context.Context) (Revision, error) {
	newest, err := m.awaitOwedChanges(ctx)
	if err != nil {
		return 0, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if newest.Newest > m.needed && newest.Newest > m.revision {
		m.needed = newest.Newest
		m.hurry()
	}
	err = m.await(ctx, func() bool { return m.revision >= newest.Newest })
	return m.revision, err
}

// awaitOwedChanges reads the newest revision, once the service has made the changes that earlier calls
// left for later. Later calls do not count, so it ends however busy the gangs are.
func (m *Mirror) awaitOwedChanges(ctx context.Context) (piece, error) {
	for through := Revision(math.MaxUint64); ; time.Sleep(owedChangesPause) {
		newest, err := expect[piece](m.client.session.read(ctx, readRange{Prefix: m.prefix, Until: positionOf(through)}))
		if err != nil || !newest.More {
			return newest, err
		}
		if newest.Newest < through {
			through = newest.Newest
		}
	}
}

// await is called with mu held, and frees it while it waits.
func (m *Mirror) await(ctx context.Context, isOver func() bool) (err error) {
	for err == nil && !isOver() {
		news := m.news
		m.mu.Unlock()
		select {
		case <-news.done:
			err = news.err
		case <-ctx.Done():
			err = &Error{Code: ErrNotExecuted, Message: "the wait for the mirror is over", cause: ctx.Err()}
		case <-m.open.Done():
			err = &Error{Code: ErrNotExecuted, Message: "nothing was done: the mirror or its client is closed"}
		}
		m.mu.Lock()
	}
	return err
}

// announce runs update with mu held, and wakes all who wait.
func (m *Mirror) announce(err error, update func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	update()
	m.news.err = err
	close(m.news.done)
	m.news = &mirrorNews{done: make(chan struct{})}
}

func (m *Mirror) fail(err error) {
	m.announce(err, func() {})
	if errors.Is(err, ErrNotExecuted) {
		nap(50*time.Millisecond, nil, m.open.Done())
	} else {
		nap(time.Second, nil, m.open.Done())
	}
}

func (m *Mirror) run() {
	for failedLoads := 0; m.open.Err() == nil; {
		if changes, err := m.load(); err == nil {
			failedLoads = 0
			m.follow(changes)
		} else if failedLoads++; failedLoads > loadsBeforeAFailure || !errors.Is(err, ErrHistoryGone) {
			m.fail(err)
		}
	}
}

// load reads the holders piece by piece, and applies every change since the first piece. Once it has
// passed the revision of the last piece, the copy is exact.
func (m *Mirror) load() (*rangeStream, error) {
	scan := m.client.newStream(readRange{Subject: subjectHolders, Prefix: m.prefix})
	first, err := scan.read(m.open, watchInterval)
	if err != nil {
		return nil, err
	}
	changes := m.client.newStream(readRange{Prefix: m.prefix, After: positionOf(first[0].Newest)})
	scanning, endScan := context.WithCancel(m.open)
	gathered := make(chan []piece)
	go func() {
		var all []piece
		for scanning.Err() == nil {
			pieces, err := changes.next(scanning, watchInterval)
			if all = append(all, pieces...); err != nil {
				break // If that lasts, it is met again.
			}
		}
		gathered <- all
	}()
	holders, exactFrom, err := readHolders(m.open, scan, first)
	endScan()
	eachChange(<-gathered, holders.apply)
	for err == nil && revisionAt(changes.wanted.After) < exactFrom {
		var pieces []piece
		pieces, err = changes.catchUp(m.open, watchInterval)
		eachChange(pieces, holders.apply)
	}
	if err == nil {
		revision := revisionAt(changes.wanted.After)
		m.announce(nil, func() { m.holders, m.revision, m.recent, m.recentAfter = holders, revision, nil, revision })
	}
	return changes, err
}

// follow returns when the history is gone, or the mirror is closed.
func (m *Mirror) follow(changes *rangeStream) {
	for m.open.Err() == nil {
		step := changes.next
		waiting, hurry := context.WithCancel(m.open)
		m.mu.Lock()
		if m.needed > m.revision {
			step = changes.catchUp
		} else {
			m.hurry = hurry
		}
		m.mu.Unlock()
		pieces, err := step(waiting, watchInterval)
		wasHurried := waiting.Err() != nil
		hurry()
		switch {
		case errors.Is(err, ErrHistoryGone):
			return
		case err == nil:
			m.announce(nil, func() { m.apply(pieces, revisionAt(changes.wanted.After)) })
		case !wasHurried:
			m.fail(err)
		}
	}
}

func (m *Mirror) apply(pieces []piece, through Revision) {
	eachChange(pieces, func(record changeRecord) {
		m.holders.apply(record)
		m.recent = append(m.recent, changedName{record.Revision, record.Name})
	})
	if excess := len(m.recent) - mostRecentChanges; excess > 0 {
		m.recent, m.recentAfter = m.recent[excess:], m.recent[excess-1].revision
	}
	m.revision = through
}
