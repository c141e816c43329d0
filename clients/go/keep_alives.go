package tidelock

import "time"

// keepAlives are a client's groups, and what those share. docs/internals/keep-alives.md has the rules. Everything
// here, in group.go and in upkeep.go runs inside the session's loop.
type keepAlives struct {
	session *session
	// Leases have the even groups and waiters the odd ones, so that no lease waits for waiters.
	pools    [2]pool
	lastBeat uint64
	stopped  bool

	joinsFew      bool // A large keep-alive has gone unanswered.
	joinsFewUntil Instant
	lastDelay     time.Duration
}

type pool struct {
	groups        []*group
	firstWithRoom int // No earlier group has a free seat.
}

func (k *keepAlives) available() bool { return k.session.identity != nil }

func (k *keepAlives) mostJoins() int {
	if k.joinsFew && k.session.now < k.joinsFewUntil {
		return fewJoins
	}
	return maxJoins
}

// Where answers are that slow, size was not the cause, and few joins would take too many rounds.
func (k *keepAlives) noteDelay(untilAnswered time.Duration) {
	if k.lastDelay = least(untilAnswered, 2*time.Second); k.lastDelay >= largeCallIsLostAfter/4 {
		k.joinsFew = false
	}
}

// take gives out the lowest free seat, unless the client is being closed.
func (k *keepAlives) take(s *seat) {
	if k.stopped {
		return
	}
	parity := 0
	if s.isWaiter() {
		parity = 1
	}
	k.groupWithRoom(parity).take(s)
}

func (k *keepAlives) groupWithRoom(parity int) *group {
	p := &k.pools[parity]
	for p.firstWithRoom < len(p.groups) && p.groups[p.firstWithRoom].taken == seatsInGroup {
		p.firstWithRoom++
	}
	if p.firstWithRoom == len(p.groups) {
		p.groups = append(p.groups, newGroup(k, 2*len(p.groups)+parity))
	}
	return p.groups[p.firstWithRoom]
}

func (k *keepAlives) noteRoom(index int) {
	p := &k.pools[index%2]
	p.firstWithRoom = least(p.firstWithRoom, index/2)
}

func (k *keepAlives) begin(index int) keepAlive {
	k.lastBeat++
	who := k.session.identity
	return keepAlive{Client: who.Client, Beat: k.lastBeat, Acknowledged: who.acknowledged, Group: uint32(index)}
}

func (k *keepAlives) stop() {
	k.stopped = true
	for _, p := range k.pools {
		for _, g := range p.groups {
			g.stop()
		}
	}
}
