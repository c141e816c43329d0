package tidelock

import (
	"bytes"
	"strings"
	"testing"

	"tidelock/internal/seal"
)

func TestOnlyARejectedHelloBlamesTheKey(t *testing.T) {
	v := vectors("seal")
	channel := seal.NewChannel(must(seal.ParseKey(v["key_file"])), *(*[32]byte)(bytes.Repeat([]byte{1}, 32)), 999)
	rejectAsForged := func(datagram []byte) {
		rejection := append(datagram[:12], 3)
		rejection[3] = 0
		channel.Open(rejection)
	}
	channel.Hello()
	channel.Open(unhex(v["welcome"]))
	rejectAsForged(channel.Seal([]byte("ping"))[0])
	equal(t, []any{channel.WantsHello(), channel.Complaint()}, []any{true, ""})
	rejectAsForged(channel.Hello())
	equal(t, strings.Contains(channel.Complaint(), "does not accept this key"), true)
	channel.Open(unhex(v["to_client"]))
	equal(t, channel.WantsHello(), false)
}
