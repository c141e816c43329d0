package tidelock

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/netip"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"tidelock/internal/seal"
)

// vectors gives a group of those in docs/internals/protocol.md, by name.
func vectors(group string) map[string]string {
	page := must(os.ReadFile("../../docs/internals/protocol.md"))
	found := map[string]string{}
	for _, line := range regexp.MustCompile(`(?m)^`+group+`\.(\w+) += (\S+)`).FindAllStringSubmatch(string(page), -1) {
		found[line[1]] = line[2]
	}
	if len(found) == 0 {
		panic("no vectors for " + group)
	}
	return found
}

func unhex(text string) []byte { return must(hex.DecodeString(text)) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func equal[T any](t *testing.T, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

func expectEncodings[T any](t *testing.T, group string, messages map[string]T) {
	listed := vectors(group)
	equal(t, len(messages), len(listed))
	for name, message := range messages {
		equal(t, hex.EncodeToString(encode(message)), listed[name])
		equal(t, decodeEach[T](unhex(listed[name])), []T{message})
	}
}

const ten = 10 * time.Second

func TestRequestVectors(t *testing.T) {
	const S, T = 0x1122334455667788, 0x99aabbccddeeff00
	H, terms, after := Handle{300, S}, terms{ten, 1000, "v"}, Revision(5)
	w := func(op operation) write { return write{Client: 7, Number: 3, Acknowledged: 2, Operation: op} }
	expectEncodings(t, "request", map[string]request{
		"renew":           w(renew{H, ten}),
		"acquire":         w(acquire{"a", S, terms, time.Minute}),
		"acquire_all":     w(acquireAll{[]member{{"a", S}, {"b", T}}, terms}),
		"confirm":         w(confirm{H}),
		"release":         w(release{H}),
		"transfer":        w(transfer{H, T}),
		"redeem":          w(redeem{H, T, ten, "v"}),
		"revoke":          w(revoke{"a", &H.Token}),
		"resolve":         w(resolve{}),
		"register":        register{S},
		"register_holder": registerHolder{T, H},
		"goodbye":         goodbye{7},
		"get":             get{"a", 300},
		"list":            list{Prefix: "a", After: "b"},
		"validate":        validate{"a", 300},
		"watch":           watch{"a", &after},
		"watch_newest":    watch{"a", nil},
	})
}

func TestResultVectors(t *testing.T) {
	holder := Holder{Token: 300, Remaining: ten, Limit: 1000, Revoked: true, Value: "v"}
	lease, after := NameInfo{Name: "a", HolderCount: 1, WaiterCount: 2, Holders: []Holder{holder}}, "b"
	change := Change{Revision: 5, Kind: Transferred, Name: "a", Token: 301, Replaces: 300, Value: "v"}
	expectEncodings(t, "result", map[string]result{
		"renewed":      renewed{ten},
		"granted":      granted{300, ten},
		"granted_all":  grantedAll{[]Token{300, 301}, ten},
		"queued":       queued{300, 7},
		"busy":         busy{lease},
		"released":     released{},
		"transferred":  transferred{300},
		"revoked":      Revocation{2, ten},
		"not_executed": notExecuted{},
		"registered":   registered{7, 5 * time.Minute},
		"farewell":     farewell{},
		"lease":        lease,
		"page":         page{[]NameInfo{lease}, &after},
		"validity":     Validity{true, ten},
		"failed":       failed{failedUnknownClient, "no"},
		"changes":      changes{[]Change{change}, 6, true},
		"history_gone": historyGone{Earliest: 5, Newest: 6},
	})
	expectEncodings(t, "notice", map[string]notice{"your_turn": offerNotice{300}, "renew_now": renewNow{300}})
	for name, text := range vectors("malformed") {
		if _, ok := decode[result](unhex(text)); ok {
			t.Error("accepted", name)
		}
	}
}

func TestSchedulingVectors(t *testing.T) {
	const S, T = 0x1122334455667788, 0x99aabbccddeeff00
	H, leads, short := Handle{300, S}, Condition{"b", 300}, 200*time.Millisecond
	w := func(op operation) write { return write{Client: 7, Number: 3, Acknowledged: 2, Operation: op} }
	expectEncodings(t, "scheduling", map[string]request{
		"hand_off":     w(handOff{H}),
		"adopt":        w(adopt{H, T}),
		"set_value":    w(setValue{H, "v"}),
		"cordon":       w(cordon{"a", "v"}),
		"uncordon":     w(uncordon{"a"}),
		"preempt":      w(preempt{acquire{"a", S, terms{ten, 1000, "v"}, time.Minute}, &H.Token}),
		"conditional":  w(conditional{leads, setValue{H, "v"}}),
		"gang_begin":   w(gangStep{H, T, gangBegin{2, ten}}),
		"gang_add":     w(gangStep{H, T, gangAdd{1, "\x00\x01a\x01\x01b"}}),
		"gang_confirm": w(conditional{leads, gangStep{H, T, gangConfirm{}}}),
		"gang_cancel":  w(gangStep{H, T, gangCancel{}}),
		"inspect":      inspect{get{"a", 300}, true},
		"read_gang":    readGang{"a", 1, 64},
	})
	line := inspected{Info: NameInfo{Name: "a", WaiterCount: 1}}
	line.Waiters = append(line.Waiters, struct {
		Waiter Token
		By     actor
	}{300, actor{"b", "\x0a\x00\x00\x01", 5, true, false}})
	expectEncodings(t, "scheduled", map[string]result{
		"handed_off":       handedOff{},
		"adopted":          adopted{300, ten, "a", 1000},
		"adoption_pending": adoptionPending{300, ten, short},
		"value_set":        valueSet{},
		"cordon_state":     CordonState{true, 2},
		"inspected":        line,
		"gang_state":       gangState{gangHeld, short, "a"},
		"gang_page":        gangPage{300, 7, gangHeld, 2, 1, "\x00\x01a", []Token{301}},
		"condition_failed": failed{failedCondition, "no"},
	})
}

func TestKeepAliveVectors(t *testing.T) {
	H := Handle{300, 0x1122334455667788}
	expectEncodings(t, "keep_alive", map[string]request{
		"leases": keepAlive{7, 3, 2, 4, []join{{9, H}}, seats(0, 9), seats()},
		"places": keepAlive{7, 3, 2, 1, []join{{200, H}}, seats(), seats(7)},
	})
	expectEncodings(t, "kept_alive", map[string]result{
		"answer": keptAlive{seats(0, 9), seats(0), 601, 200 * time.Millisecond},
	})
	equal(t, encodeWrite(7, 3, 2, resolveBody), unhex(vectors("request")["resolve"]))
}

func TestDatagramVectors(t *testing.T) {
	expectEncodings(t, "to_frontend", map[string]toFrontend{
		"call":     call{9, "\x03\x01a", true},
		"preamble": preamble{Timestamp: 1_000_000, Wait: 10_000, Route: 300},
	})
	at := func(ip string) endpoint { return endpoint{string(netip.MustParseAddr(ip).AsSlice()), 7405} }
	expectEncodings(t, "to_client", map[string]toClient{
		"answer":   answer{9, "\x05"},
		"deferral": deferral{9, deferredOverRate, 50_000},
		"advice":   advice{Echo: 1_000_000, Wait: 10_000},
		"route":    route{300, at("10.0.0.1"), []endpoint{at("10.0.0.1"), at("::1")}},
		"crowded":  crowded{},
		"credit":   credit{Pace: 50_000, Calls: 300},
		"members":  members{[]uint8{0, 2, 6}},
		"fallbacks": fallbacks{[]endpoint{at("10.0.0.1")}, []endpoint{at("::1")},
			[]zoneRoute{{"a", []endpoint{at("10.0.0.1")}}}},
	})
}

func TestAnAnswerCountsOnlyAfterAProof(t *testing.T) {
	answered := func(before string) (answered bool) {
		d := &dispatcher{members: members{[]uint8{0, 1, 2}}, lastCall: 8}
		d.call(nil, false, func(result) { answered = true })
		d.receive(unhex(before+vectors("to_client")["answer"]), netip.AddrPort{}, Now())
		return answered
	}
	equal(t, answered(""), false)
	for _, group := range []string{"quorum", "no_quorum"} {
		for _, voters := range vectors(group) {
			equal(t, answered(voters+vectors("proof")["majority"]), group == "quorum")
		}
	}
	for _, proof := range vectors("proof") {
		equal(t, answered(proof), true)
		for name, noProof := range vectors("no_proof") {
			if answered(noProof) || answered(proof+noProof) {
				t.Error("believed", name)
			}
		}
	}
}

func TestServersThatSendNoMembersAreNotBelievedAndAreNamedAsTooOld(t *testing.T) {
	d := &dispatcher{lastCall: 8}
	d.call(nil, false, func(result) { t.Error("answered") })
	d.receive(unhex(vectors("proof")["majority"]+vectors("to_client")["answer"]), netip.AddrPort{}, Now())
	equal(t, strings.Contains((&connection{dispatcher: d}).rejection(), "release 0.2.0"), true)
}

func TestValidityAndHandleVectors(t *testing.T) {
	for ttl, nanoseconds := range vectors("belief") {
		equal(t, fmt.Sprint(validityEnd(0, must(time.ParseDuration(ttl+"ms")))), nanoseconds)
	}
	equal(t, must(ParseHandle(vectors("handle")["text"])), Handle{300, 0xff})
}

func TestAClientGoesOnWithItsOldKeyWhileItsHellosAreRationed(t *testing.T) {
	v := vectors("seal")
	channel := seal.NewChannel(must(seal.ParseKey(v["key_file"])), *(*[32]byte)(bytes.Repeat([]byte{1}, 32)), 999)
	channel.Hello()
	channel.Open(unhex(v["welcome"]))

	label, text, _ := strings.Cut(strings.TrimSpace(v["key_file"]), ":")
	rotated := must(base64.RawURLEncoding.DecodeString(text))
	secret := rotated[len(rotated)-64 : len(rotated)-32]
	secret[0]++
	channel.Rekey(must(seal.ParseKey(label + ":" + base64.RawURLEncoding.EncodeToString(rotated))))
	for i := 0; i < 100; i++ {
		channel.Hello() // To a dead frontend. These do not count.
	}
	for i := 0; i < 4; i++ {
		equal(t, channel.Ready(), false)
		challenge := append(channel.Hello()[:12], bytes.Repeat([]byte{7}, 16)...)
		challenge[3] = unhex(v["challenge"])[3]
		proof := hmac.New(sha256.New, secret)
		proof.Write(append([]byte("challenge\x00"), challenge...))
		equal(t, channel.AnswerChallenge(append(challenge, proof.Sum(nil)[:16]...)) != nil, true)
	}
	equal(t, channel.Ready() && channel.WantsHello(), true)
}

func TestHandshakeVectors(t *testing.T) {
	v := vectors("seal")
	channel := seal.NewChannel(must(seal.ParseKey(v["key_file"])), *(*[32]byte)(bytes.Repeat([]byte{1}, 32)), 999)
	equal(t, channel.Hello(), unhex(v["hello"]))
	channel.Open(unhex(v["rejection"]))
	equal(t, strings.Contains(channel.Complaint(), "retired"), true)
	for i := range unhex(v["challenge"]) {
		forged := unhex(v["challenge"])
		forged[i] ^= 1
		equal(t, channel.AnswerChallenge(forged), nil)
	}
	equal(t, channel.AnswerChallenge(unhex(v["challenge"])), unhex(v["hello_with_cookie"]))
	equal(t, channel.AnswerChallenge(unhex(v["challenge"])), nil)
	channel.Open(unhex(v["welcome"]))
	equal(t, channel.Seal([]byte("ping"))[0], unhex(v["from_client"]))
	equal(t, string(channel.Open(unhex(v["to_client"]))), "pong")
	for i := range unhex(v["to_client"]) {
		damaged := unhex(v["to_client"])
		damaged[i] ^= 1
		equal(t, channel.Open(damaged), nil)
		equal(t, channel.Open(damaged[:i]), nil)
	}
}
