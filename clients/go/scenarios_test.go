package tidelock

import (
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

// TestScenarios plays tests/clients/scenarios.txt, as the C++ client does.
func TestScenarios(t *testing.T) {
	text := string(must(os.ReadFile("../../tests/clients/scenarios.txt")))
	scenarios := strings.Split(regexp.MustCompile(`#.*`).ReplaceAllString(text, ""), "\nscenario ")[1:]
	equal(t, len(scenarios) > 0, true)
	for _, scenario := range scenarios {
		lines := strings.Split(strings.TrimSpace(scenario), "\n")
		t.Run(lines[0], func(t *testing.T) {
			p := player{next: never}
			var want []string
			for _, line := range lines[1:] {
				words := strings.Fields(line)
				if want = append(want, strings.Join(words, " ")); words[1] != "->" {
					p.play(words)
				}
			}
			equal(t, "\n"+strings.Join(p.transcript, "\n"), "\n"+strings.Join(want, "\n"))
		})
	}
}

const scenarioStart = Instant(1000 * time.Hour)

// A player gives a dispatcher the inputs of one scenario, and writes down inputs and outputs.
type player struct {
	dispatcher *dispatcher
	now, next  Instant
	transcript []string
}

func (p *player) play(words []string) {
	at, args := scenarioStart.Add(must(time.ParseDuration(words[0]+"ms"))), arguments{"count": "1", "size": "1", "random": "0", "from": "0"}
	for p.next < at && words[1] != "wake" {
		p.now = p.next
		p.next = p.dispatcher.advance(p.now)
	}
	p.now, p.transcript = at, append(p.transcript, strings.Join(words, " "))
	for _, word := range words[2:] {
		key, value, _ := strings.Cut(word, "=")
		args[key] = value
	}
	switch words[1] {
	case "open":
		known := knownFrontends{args.frontends("proxies"), args.frontends("sequencers")}
		p.dispatcher = newDispatcher(newFrontendList(known, args.number("random")), p.send, nil)
	case "call":
		for left := args.number("count"); left > 0; left-- {
			var id uint64
			body := encode[request](get{strings.Repeat("n", int(args.number("size"))), 0})
			if args["write"] != "" {
				body = encodeWrite(0, 0, 0, resolveBody)
			}
			onAnswer := func(result) { p.output("answered call=%d", id) }
			if args["upkeep"] != "" {
				id = p.dispatcher.callForUpkeep(body, onAnswer)
			} else {
				id = p.dispatcher.call(body, args["urgent"] != "", onAnswer)
			}
		}
	case "cancel":
		p.dispatcher.remove(args.number("call"))
	case "welcome":
		p.dispatcher.startOver()
	case "receive":
		p.dispatcher.receive(args.datagram(), args.frontends("from")[0], at)
		if refused := p.dispatcher.lastRefusal; refused != nil && refused.at == at {
			p.output("refused reason=%d", refused.reason)
		}
	}
	if p.dispatcher != nil {
		p.next = p.dispatcher.advance(at)
	}
}

func (p *player) send(to netip.AddrPort, datagram []byte) {
	messages := decodeEach[toFrontend](datagram)
	var runs []string
	var first, last uint64
	for _, message := range messages[1:] {
		id := message.(call).ID
		if message.(call).Urgent {
			runs, id = append(runs, fmt.Sprint(id, "!")), 0
		} else if last != 0 && id == last+1 {
			runs[len(runs)-1] = fmt.Sprintf("%d-%d", first, id)
		} else {
			first, runs = id, append(runs, fmt.Sprint(id))
		}
		last = id
	}
	head := messages[0].(preamble)
	p.output("send to=%d timestamp=%s wait=%s route=%d calls=%s",
		to.Port(), inMillis(head.Timestamp), inMillis(head.Wait), head.Route, strings.Join(runs, ","))
}

func (p *player) output(format string, values ...any) {
	at := inMillis(microsIn(p.now.Sub(scenarioStart)))
	p.transcript = append(p.transcript, at+" -> "+fmt.Sprintf(format, values...))
}

func inMillis(m micros) string { return strconv.FormatFloat(float64(m)/1000, 'f', -1, 64) }

type arguments map[string]string

func (a arguments) number(key string) uint64 { return a.numbers(key)[0] }
func (a arguments) time(key string) micros   { return microsIn(must(time.ParseDuration(a[key] + "ms"))) }

func (a arguments) numbers(key string) (numbers []uint64) {
	for _, text := range strings.Fields(strings.ReplaceAll(a[key], ",", " ")) {
		numbers = append(numbers, must(strconv.ParseUint(text, 10, 64)))
	}
	return numbers
}

func (a arguments) endpoints(key string) (endpoints []endpoint) {
	for _, port := range a.numbers(key) {
		endpoints = append(endpoints, endpoint{string([]byte{10, 0, 0, 1}), uint16(port)})
	}
	return endpoints
}

func (a arguments) frontends(key string) (frontends []netip.AddrPort) {
	for _, frontend := range a.endpoints(key) {
		frontends = append(frontends, frontend.address())
	}
	return frontends
}

func (a arguments) datagram() (datagram []byte) {
	add := func(message toClient) { datagram = append(datagram, encode(message)...) }
	if a["echo"] != "" {
		add(advice{a.time("echo"), a.time("wait")})
	}
	if a["route"] != "" {
		add(route{a.number("route"), a.endpoints("sender")[0], a.endpoints("via")})
	}
	for _, id := range a.numbers("defer") {
		add(deferral{id, deferralReason(a.number("reason")), a.time("delay")})
	}
	for _, id := range a.numbers("answer") {
		add(members{[]uint8{0, 1, 2}})
		add(certificate{Votes: []vote{{Replica: 0}, {Replica: 1}}})
		add(answer{id, string(encode[result](released{}))})
	}
	if a["pace"] != "" {
		add(credit{Pace: a.time("pace")})
	}
	return datagram
}
