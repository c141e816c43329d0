package tidelock

import (
	"fmt"
	"math/rand"
	"strings"
	"testing"
	"time"
)

func TestAListAndAMirrorHaveEveryName(t *testing.T) {
	const count = 200
	c, prefix := connect(t, patient(t)), fmt.Sprint("go/mirror/", randomOpaque(), "/")
	terms := long
	terms.Value = strings.Repeat("v", 200)
	var calls []func() (*Lease, error)
	for i := 0; i < count; i++ {
		name := fmt.Sprintf("%s%03d", prefix, i)
		calls = append(calls, later(func() (*Lease, error) { return c.TryAcquire(ctx, name, terms) }))
	}
	var leases []*Lease
	for _, call := range calls {
		leases = append(leases, must(call()))
	}

	var listed []NameInfo
	for after := ""; listed == nil || after != ""; {
		names, next, err := c.List(ctx, prefix, after)
		listed, after = append(listed, names...), must(next, err)
	}
	scanned := 0
	must(0, c.Scan(ctx, prefix, func(info NameInfo) bool {
		equal(t, info.Name, listed[scanned].Name)
		scanned++
		return true
	}))
	equal(t, scanned, count)
	mirror := must(c.Mirror(ctx, prefix))
	defer mirror.Close()
	mirrored, revision := mirror.Snapshot("")
	equal(t, [2]int{len(listed), len(mirrored)}, [2]int{count, count})
	for i, lease := range leases {
		equal(t, [2]Token{listed[i].Holders[0].Token, mirrored[i].Holders[0].Token}, [2]Token{lease.Token(), lease.Token()})
	}
	equal(t, must(mirror.Next(ctx, 0)).Everything, true)

	ticket := must(leases[7].Transfer(ctx))
	must(0, leases[8].Release(ctx))
	must(mirror.Sync(ctx))
	equal(t, must(mirror.Next(ctx, revision)).Names, []string{prefix + "007", prefix + "008"})
	holders := mirror.Get(prefix + "007").Holders
	equal(t, len(holders) == 1 && holders[0].Token == ticket.Token && holders[0].InTransfer, true)
	equal(t, mirror.Get(prefix+"008").HolderCount, 0)
}

func TestASyncWaitsForTheMembersOfAReleasedGang(t *testing.T) {
	c, prefix := connect(t, patient(t)), fmt.Sprint("go/mirror/", randomOpaque(), "/")
	names := make([]string, 8192)
	for i := range names {
		names[i] = fmt.Sprintf("%s%0200d", prefix, i) // Long names take longer to end.
	}
	last := names[len(names)-1]
	job := must(c.TryAcquire(ctx, prefix+"job", long))
	must(job.TryAcquireGang(ctx, names))
	mirror := must(c.Mirror(ctx, last))
	defer mirror.Close()
	equal(t, mirror.Get(last).HolderCount, 1)
	must(0, job.Release(ctx))
	must(mirror.Sync(ctx))
	equal(t, mirror.Get(last).HolderCount, 0)
}

func TestAPullerGivesEachRangeOnceAndInOrderUnderLossCopiesAndReordering(t *testing.T) {
	const newest = 5000
	type sent struct {
		number uint64
		last   bool
		piece  piece
	}
	dice, p, now, taken := rand.New(rand.NewSource(1)), puller{}, Instant(0), Revision(0)
	var onTheWay []sent
	for p.startAfter(positionOf(0)); taken < newest; now = now.Add(time.Millisecond) {
		equal(t, now < Instant(0).Add(time.Minute), true)
		p.advance(now, func(g *gap, pieces int) {
			at, end := revisionAt(g.after), Revision(newest)
			if g.until != "" {
				end = revisionAt(g.until)
			}
			for ; pieces > 0 && at < end; at, pieces = at+1, pieces-1 {
				one := sent{g.number, pieces == 1 || at+1 == end, piece{After: positionOf(at), Through: positionOf(at + 1), More: at+1 < end}}
				for copies := [...]int{0, 1, 1, 1, 1, 1, 1, 2}[dice.Intn(8)]; copies > 0; copies-- {
					onTheWay = append(onTheWay, one)
				}
			}
		})
		var late []sent
		for _, each := range onTheWay {
			if dice.Intn(10) == 0 {
				late = append(late, each)
			} else {
				p.receive(pulled{Number: each.number, Last: each.last}, each.piece, now)
			}
		}
		onTheWay = late
		for next, ok := p.take(); ok; next, ok = p.take() {
			equal(t, revisionAt(next.After), taken)
			taken = revisionAt(next.Through)
		}
	}
}

func TestRandomBytesCannotBreakTheDecodersOfPieces(t *testing.T) {
	dice := rand.New(rand.NewSource(1))
	for round := 0; round < 20_000; round++ {
		bytes := make([]byte, dice.Intn(60))
		for i := range bytes {
			bytes[i] = [...]byte{0, 1, 2, 20, 0xff, byte(dice.Int())}[dice.Intn(6)]
		}
		decoded, _ := decodePiece(string(bytes))
		pieces := []piece{decoded, {Records: string(bytes)}}
		eachChange(pieces, holderCopy{}.apply)
		equal(t, len(namesIn(pieces)) <= len(bytes), true)
	}
}

func TestAPageEndsAtAPieceOfAnotherState(t *testing.T) {
	c, ignored := connect(t, patient(t)), readRange{Subject: 99} // No frontend answers a malformed pull.
	page := later(func() ([]piece, error) { return c.pullPage(ctx, ignored, piece{}, time.Hour), nil })
	eventually(t, func() bool { return inLoop(c, func() bool { return len(c.session.mailboxes) == 1 }) })
	inLoop(c, func() bool {
		bounds := []string{"", "a", "b", "c"}
		for i, slot := range []Revision{7, 7, 8} {
			text := string(encode(piece{After: bounds[i], Through: bounds[i+1]})) + positionOf(slot)
			c.session.onPulled(pulled{Stream: 1, Number: 1, Last: i == 2, Piece: text})
		}
		return true
	})
	equal(t, len(must(page())), 2)
}

func TestASyncPullsABacklogInFewRequests(t *testing.T) {
	c, network := behindRelay(t, patient(t))
	prefix := fmt.Sprint("go/mirror/", randomOpaque(), "/")
	mirror := must(c.Mirror(ctx, prefix))
	defer mirror.Close()
	names := make([]string, 4000) // They fill about 1,000 pieces.
	for i := range names {
		names[i] = fmt.Sprintf("%s%d/%s", prefix, i, strings.Repeat("x", 200))
	}
	other := connect(t, patient(t))
	job := must(other.TryAcquire(ctx, t.Name(), long))
	defer job.Release(ctx)
	mirror.mu.Lock() // It falls behind, and then finds that a Sync is waiting.
	must(job.AcquireGang(ctx, names))
	mirror.needed = must(mirror.awaitOwedChanges(ctx)).Newest
	before := network.requests.Load()
	mirror.mu.Unlock()
	must(mirror.Sync(ctx))
	if sent := network.requests.Load() - before; sent > 500 {
		t.Fatal("it took", sent, "requests")
	}
}
