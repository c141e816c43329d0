package tidelock

import "time"

// A cluster that has refused keep-alives is asked again at most this often.
const keepAliveProbeInterval = 10 * time.Second

// keepAlives are a client's groups, and what those share. docs/keep-alives.md has the rules. Everything
// here, in group.go and in upkeep.go runs inside the session's loop.
type keepAlives struct {
	session *session
	// Leases have the even groups and places the odd ones, so that no lease waits for places.
	pools     [2]pool
	lastBeat  uint64
	refusedAt Instant // Never, unless the cluster has no keep-alives.
	probe     uint64  // The call that asks whether it has them now, or zero.
	accepted  bool    // The latest answer was no refusal.
	stopped   bool

	joinsFew      bool // A large keep-alive has gone unanswered.
	joinsFewUntil Instant
	lastDelay     time.Duration
}

type pool struct {
	groups        []*group
	firstWithRoom int // No earlier group has a free seat.
}

// A frontend of release 0.2 would charge a keep-alive as much as the costliest request.
func (k *keepAlives) available() bool {
	return k.refusedAt == never && k.session.identity != nil && k.session.dispatcher.heardMembers
}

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
	if s.isPlace() {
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

// Only a cluster that lacks keep-alives finds one of ours invalid.
func (k *keepAlives) noteAnswer(r result) {
	if k.refusedAt = never; failedAs(r, failedInvalid) {
		k.refusedAt = k.session.now
	}
	k.accepted = r != nil && k.refusedAt == never
}

// confirmVersion2 says whether the cluster has shown that it is at version 2.
func (k *keepAlives) confirmVersion2(mayAsk bool) bool {
	if mayAsk && !k.accepted && !k.stopped && k.session.dispatcher.heardMembers {
		if k.lastBeat == 0 && k.refusedAt == never {
			k.sendProbe()
		}
		k.probeIfDue()
	}
	return k.accepted
}

// probeIfDue sends an empty keep-alive beside the plain renewals, so that none of them waits for a refusal.
func (k *keepAlives) probeIfDue() {
	if k.session.now.Sub(k.refusedAt) >= keepAliveProbeInterval {
		k.sendProbe()
	}
}

func (k *keepAlives) sendProbe() {
	s := k.session
	if k.probe != 0 || s.identity == nil {
		return
	}
	k.probe = s.dispatcher.call(encode[request](k.begin(0)), false, func(r result) {
		k.probe = 0
		k.noteAnswer(r)
	})
}

func (k *keepAlives) stop() {
	k.stopped = true
	k.session.cancel(&k.probe)
	for _, p := range k.pools {
		for _, g := range p.groups {
			g.stop()
		}
	}
}
