package tidelock

import (
	"net/netip"
	"testing"
	"time"
)

func TestAQuietClientChecksInAfterAFarewellAndThenRegularly(t *testing.T) {
	at := func(port uint16) endpoint { return endpoint{"\x0a\x00\x00\x01", port} }
	var sentTo []uint16
	known := knownFrontends{sequencers: []netip.AddrPort{at(1).address()}}
	d := newDispatcher(newFrontendList(known, 0), func(to netip.AddrPort, _ []byte) { sentTo = append(sentTo, to.Port()) }, nil)
	c := &connection{dispatcher: d}
	c.now, d.origin = scenarioStart, scenarioStart
	hear := func(from uint16, rest []byte) {
		d.receive(append(encode[toClient](advice{Echo: microsIn(c.now.Sub(d.origin))}), rest...), at(from).address(), c.now)
	}
	after := func(pause time.Duration) []uint16 {
		c.now, sentTo = c.now.Add(pause), []uint16{}
		c.sendDue()
		return sentTo
	}

	equal(t, after(time.Minute), []uint16{})
	hear(1, nil) // With no route.
	equal(t, after(10*time.Second), []uint16{1})

	hear(1, encode[toClient](route{7, at(1), []endpoint{at(2), at(3), at(4)}}))
	equal(t, after(time.Second), []uint16{2})
	equal(t, after(time.Second), []uint16{3})
	hear(3, nil)
	equal(t, after(9*time.Second), []uint16{})
	equal(t, after(time.Second), []uint16{2})
}

func TestANewClientKnowsWhatItsSiblingsHaveLearned(t *testing.T) {
	config := patient(t)
	config.Sequencers = config.Sequencers[:1]
	first := connect(t, config)
	eventually(t, func() bool {
		must(first.Get(ctx, t.Name()))
		second := must(dial(config))
		defer second.close()
		return hasAddress(second.dispatcher.frontends.inherited, netip.MustParseAddrPort(patient(t).Sequencers[1]))
	})
}

func TestAClientThatHasNeverCalledKnowsWhatItsSiblingsLearnLater(t *testing.T) {
	config := patient(t)
	config.Sequencers = config.Sequencers[:1]
	idle, busy := connect(t, config), connect(t, config)
	eventually(t, func() (knows bool) {
		must(busy.Get(ctx, t.Name()))
		idle.session.do(func() {
			knows = hasAddress(idle.session.dispatcher.frontends.order, netip.MustParseAddrPort(patient(t).Sequencers[1]))
		})
		return knows
	})
}
