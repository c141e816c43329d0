package tidelock

import (
	"math/rand"
	"net/netip"
	"testing"
	"time"
)

// A streamer is a session with a backlog of writes. It has no socket, and its clock stands still.
type streamer struct{ *session }

func newStreamer() streamer {
	c := &connection{config: Config{RetryFor: time.Hour}, rejectedAt: never, keyChangedAt: longAgo}
	c.dispatcher = newDispatcher(frontendList{}, func(netip.AddrPort, []byte) {}, nil)
	s := &session{connection: c, givingUp: map[Token]int{}}
	s.keepAlives = keepAlives{session: s}
	s.identity = &identity{registered: registered{1, time.Hour}, done: map[uint64]bool{}}
	for i := 0; i < 12_000; i++ {
		s.submit(newWrite(release{}))
	}
	s.letOut()
	return streamer{s}
}

// answer gives that result to the oldest calls, and says how many are then out.
func (s streamer) answer(count int, r result) int {
	for d := s.dispatcher; count > 0; count-- {
		d.remove(d.calls[0].id).onAnswer(r)
		s.letOut()
		s.resumeRefused()
	}
	return s.inStage[stageSent]
}

func TestAStreamWidensItsWindow(t *testing.T) {
	equal(t, newStreamer().answer(3000, released{}), 1920)
}

func TestAStreamFallsBackToBatchesAndLeavesNumbersForARenewal(t *testing.T) {
	for _, end := range []func(streamer){
		func(s streamer) { s.now = s.now.Add(2 * prompt) },
		func(s streamer) { s.dispatcher.lastRefusal = &refusal{deferredOverRate, s.now} },
	} {
		s := newStreamer()
		s.answer(3000, released{})
		end(s)
		equal(t, s.answer(1, released{}), 1919)
		s.submit(newUrgentWrite(confirm{}))
		s.letOut()
		equal(t, s.window.hurried.Len(), 1)
		equal(t, s.answer(1919, released{}), maxBatch)
	}
}

func TestWritesThatWereTooFarAheadForTheReserveGoAgainABatchAtATime(t *testing.T) {
	s := newStreamer()
	s.answer(3000, released{})
	equal(t, s.answer(1920, failed{Reason: failedTooManyInFlight}), maxBatch)
	equal(t, s.answer(100, released{}), maxBatch)
}

func TestAStreamEndsEachWriteOnceThoughAnswersAreShuffledAndRoomComesAndGoes(t *testing.T) {
	s, random := newStreamer(), rand.New(rand.NewSource(1))
	s.answer(3000, released{})
	ran, refusals := map[uint64]bool{}, 0
	for round := 0; s.unfinished.Load() > 0; round++ {
		out, full := s.window.outIn(stageSent), round%12 < 4
		if len(out) == 0 {
			t.Fatal("writes wait, and none is out")
		}
		random.Shuffle(len(out), func(i, j int) { out[i], out[j] = out[j], out[i] })
		for _, write := range out[len(out)/10:] {
			var answer result = released{}
			place := write.number - write.acknowledged
			equal(t, place <= maxInFlight+mostWidening && !ran[write.number], true)
			if full && (place > maxInFlight || place > 1 && random.Intn(50) == 0) {
				answer = failed{Reason: failedTooManyInFlight}
				refusals++
			} else {
				ran[write.number] = true
			}
			s.dispatcher.remove(write.call).onAnswer(answer)
			s.letOut()
			s.resumeRefused()
		}
		s.window.pausedUntil = longAgo
	}
	equal(t, len(ran), 9000)
	equal(t, refusals > 1000, true)
	equal(t, s.identity.acknowledged, 12_000)
	equal(t, s.window.taken, 0)
}

func TestAStreamWithNoRoomForLongResultsSoonGivesItsNumbersBack(t *testing.T) {
	s := newStreamer()
	s.answer(11_000, released{})
	runs := map[*task]int{}
	for len(runs) < 3000 {
		write := newWrite(acquire{})
		runs[write] = 0
		s.submit(write)
	}
	s.answer(1000, released{})
	for round := 0; s.unfinished.Load() > 0; round++ {
		out, room := s.window.outIn(stageSent), 4
		equal(t, len(out) > 0 && (round < 50 || s.identity.last-s.identity.acknowledged <= maxInFlight), true)
		for _, write := range out {
			var answer result = failed{Reason: failedTooManyInFlight}
			if write.yieldsNumber {
				answer = notExecuted{}
			} else if room > 0 && write.number-write.acknowledged <= maxInFlight {
				answer, room = released{}, room-1
				runs[write]++
			}
			s.dispatcher.remove(write.call).onAnswer(answer)
		}
		s.letOut()
		s.resumeRefused()
	}
	for write, count := range runs {
		equal(t, []any{count, write.reply.result}, []any{1, released{}})
	}
}

func TestAStreamThatWasMadeUrgentStillLeavesNumbersForARenewal(t *testing.T) {
	s := newStreamer()
	s.answer(3000, released{})
	s.now = s.now.Add(2 * prompt)
	s.promoteBatch()
	s.letOut()
	renewal := newUrgentWrite(confirm{})
	s.submit(renewal)
	s.letOut()
	equal(t, renewal.stage, stageSent)
}

func TestAClientThatIdlesAfterAStreamAcknowledgesItsResults(t *testing.T) {
	s := newStreamer()
	equal(t, s.answer(12_000, released{}), 0)
	equal(t, s.keepIdentity() != never, true)
	s.now = s.now.Add(time.Minute)
	s.keepIdentity()
	equal(t, len(s.dispatcher.calls), 1)
	s.answer(1, notExecuted{})
	equal(t, s.keepIdentity(), never)
}
