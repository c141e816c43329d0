package tidelock

import "time"

// A renewal may have to wait until a rate has paid for this much.
const mostWorkInTheShare = 16

// An upkeepShare lets a few writes at a time become urgent, in the order in which their patience ended.
// If all did, a crowd of them would hold up renewals. See rule 11 in docs/protocol.md.
type upkeepShare struct {
	waiting  []*task // Both may have tasks that are over.
	promoted []*task
}

// patienceOf is how long a write stays ordinary, if a lease, a ticket or a gang's places would lapse
// while it waited behind a backlog. It is zero for any other operation.
func patienceOf(op operation) time.Duration {
	switch op := op.(type) {
	case handOff, transfer, adopt, redeem:
		return 100 * time.Millisecond
	case gangStep:
		switch op.Action.(type) {
		case gangAdd, gangConfirm:
			return 500 * time.Millisecond
		}
	}
	return 0
}

func (s *session) fillShare() {
	share := &s.share
	promoted, work := share.promoted[:0], int64(0)
	promote := func(t *task) {
		promoted, work = append(promoted, t), work+t.work
		s.promote(t)
	}
	for _, t := range share.promoted {
		if t.stage != stageIdle {
			promote(t)
		}
	}
	for ; len(share.waiting) > 0; share.waiting = share.waiting[1:] {
		if t := share.waiting[0]; t.stage != stageIdle && !t.urgent {
			if work >= mostWorkInTheShare || s.isShortOfNumbers() {
				break
			}
			// The share can use a whole rate, so each promotion takes a starved request of the batch along.
			if oldest := s.window.batch.Front(); oldest != nil && oldest.Value != t && s.now.Sub(oldest.Value.(*task).leftAt) > starvedAfter {
				promote(oldest.Value.(*task))
			}
			promote(t)
		}
		share.waiting[0] = nil
	}
	share.promoted = promoted
}
