package tidelock

import (
	"errors"
	"log"
	"net/netip"
	"os"

	"tidelock/internal/seal"
)

// followKey reads in a goroutine of its own, since a read from a hung mount must not stop renewals.
func (c *connection) followKey() {
	if status, err := os.Stat(c.config.KeyFile); err == nil && status.Mode()&os.ModeNamedPipe != 0 {
		return // A pipe can be read only once.
	}
	go func() {
		for nap(keyInterval, nil, c.closed) {
			c.reloadKey()
		}
	}()
}

// A file that is unusable is ignored: the key that we have may go on working.
func (c *connection) reloadKey() {
	key, err := seal.ReadKey(c.config.KeyFile)
	problem := ""
	c.lock()
	if err != nil {
		problem = "this client keeps its old key: " + err.Error()
	} else if c.channel.Rekey(key) {
		c.keyChangedAt, c.releaseTimeout = c.now, keyRetry{}
	}
	isNews := problem != "" && problem != c.keyProblem
	c.keyProblem = problem
	c.unlock()
	if isNews {
		c.warn(errors.New("tidelock: " + problem))
	}
}

func (c *connection) warn(warning error) {
	if c.config.OnWarning == nil {
		log.Print(warning)
		return
	}
	c.config.OnWarning(warning)
}

// withKeyProblem adds why the key file is being ignored, if it is. The caller holds mu.
func (c *connection) withKeyProblem(message string) string {
	if c.keyProblem == "" {
		return message
	}
	return message + " (" + c.keyProblem + ")"
}

// sendDue treats the calls that have never been sent as new once they are the only ones. So a batch
// need not keep its distance from a keep-alive that has been answered (rule 3).
func (c *connection) sendDue() Instant {
	if d := c.dispatcher; len(d.calls) > 0 && d.calls[0].id > d.lastSent && d.searchingSince == never {
		d.startOver()
	}
	return least(c.dispatcher.advance(c.now), c.dispatcher.checkIn(c.now))
}

// Each call has its own chance of a welcome, in case the key file has been put right.
func (c *connection) giveUpIfRejected() {
	longEnough := c.now.Add(-benefitOfTheDoubt)
	for d := c.dispatcher; c.rejectedAt < longEnough && len(d.calls) > 0 && d.calls[0].firstSent < longEnough; {
		d.remove(d.calls[0].id).onAnswer(nil)
	}
}

// The handshake has no timers of its own: until it is done, a hello goes out in place of each
// datagram of calls. A datagram that cannot be sent is like one that is lost.
func (c *connection) sendDatagram(to netip.AddrPort, messages []byte) {
	if !to.IsValid() {
		return // No name has resolved yet.
	}
	if len(c.dispatcher.frontends.route) == 0 {
		c.seekWorkingPort(to, c.now)
	}
	if c.channel.WantsHello() {
		c.write(c.channel.Hello(), to)
	}
	if c.channel.Ready() {
		c.channel.MarkNext(c.dispatcher.urgentCalls > 0)
		if c.dispatcher.searchingSince != never || to != c.dispatcher.frontends.current() {
			c.channel.DoubtFrontend()
		}
		for _, datagram := range c.channel.Seal(messages) {
			c.write(datagram, to)
		}
	}
}
