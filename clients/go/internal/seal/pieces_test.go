package seal

import (
	"bytes"
	"testing"
)

func TestLongMessagesLeaveInTheFormsThatTheFrontendTakes(t *testing.T) {
	long := bytes.Repeat([]byte("0123456789"), 130)
	for takes, want := range map[forms][]byte{
		onlyWhole: {whole}, inPieces: {firstPiece, secondPiece}, bothForms: {firstPiece, secondPiece, whole},
	} {
		c := &Channel{current: &session{id: make([]byte, 16), cipher: newCipher(make([]byte, 32))}, frontendTakes: takes}
		c.MarkNext(true)
		var pieces, joined []byte
		for i, datagram := range c.Seal(long) {
			piece, counter := pieceOf(datagram[3]), little.Uint64(datagram[24:])
			if counter != uint64(1+2*i) || piece != whole && len(datagram) > fullDatagram {
				t.Fatalf("datagram %d has the counter %d and %d bytes", i, counter, len(datagram))
			}
			nonce := little.AppendUint64(make([]byte, 4), counter)
			pieces, joined = append(pieces, piece), must(c.current.cipher.Open(joined, nonce, datagram[40:], datagram[:40]))
		}
		if !bytes.Equal(pieces, want) || !bytes.Equal(joined, bytes.Repeat(long, (len(want)+1)/2)) {
			t.Fatalf("a frontend that takes %d got the pieces %x", takes, pieces)
		}
	}
}

func TestPiecesJoinInEitherOrderAndOnlyWithTheirPartners(t *testing.T) {
	var j joiner
	join := func(piece byte, counter uint64, plain string) string {
		datagram := little.AppendUint64(make([]byte, prefixSize+4), counter)
		datagram[3] = kindToClient | piece
		return string(j.join(datagram, []byte(plain)))
	}
	for lost := uint64(100); lost < 1000; lost += 2 {
		join(firstPiece, lost, "lost")
	}
	got := [...]string{join(firstPiece, 1, "a"), join(firstPiece, 1, "a"), join(secondPiece, 4, "d"),
		join(secondPiece, 2, "b"), join(firstPiece, 3, "c"), join(whole, 5, "e")}
	if got != [...]string{"", "", "", "ab", "cd", "e"} {
		t.Fatal(got)
	}
}
