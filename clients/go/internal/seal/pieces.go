package seal

// Messages that are too long for one full datagram travel as two pieces, each sealed by itself.

// The top two bits of a datagram's kind.
const whole, firstPiece, secondPiece = 0x00, 0x80, 0xC0

func pieceOf(kind byte) byte {
	if kind < firstPiece {
		return whole
	}
	return kind & secondPiece
}

// forms is how a frontend takes long messages. Releases up to 0.4.0 take them only whole.
type forms int

const (
	onlyWhole forms = 1 << iota
	inPieces
	bothForms = onlyWhole | inPieces // For a frontend whose release is unknown.
)

func senderTakes(datagram []byte) forms {
	if datagram[2] >= piecesVersion {
		return inPieces
	}
	return onlyWhole
}

// cut calls seal for each datagram that the messages need.
func cut(messages []byte, takes forms, seal func(piece byte, plain []byte)) {
	const room = fullDatagram - 56 // The rest is a client's header and the tag.
	isLong := len(messages) > room
	if isLong && takes&inPieces != 0 {
		seal(firstPiece, messages[:room])
		seal(secondPiece, messages[room:])
	}
	if !isLong || takes&onlyWhole != 0 {
		seal(whole, messages)
	}
}

// A joiner keeps the last few pieces until their partners come, in either order.
type joiner struct {
	waiting [16]waitingPiece
	next    int // The oldest place.
}

type waitingPiece struct {
	first nonce // Of its message's first piece.
	piece byte
	plain []byte
}

type nonce struct {
	lane    uint32
	counter uint64
}

// join takes an authentic datagram and what it opened to. It returns the whole messages, or nil.
func (j *joiner) join(datagram, plain []byte) []byte {
	piece := pieceOf(datagram[3])
	if piece == whole {
		return plain
	}
	first := nonce{little.Uint32(datagram[prefixSize:]), little.Uint64(datagram[prefixSize+4:])}
	if piece == secondPiece {
		first.counter--
	}
	for place, partner := range j.waiting {
		if partner.plain == nil || partner.first != first || partner.piece == piece {
			continue
		}
		j.waiting[place] = waitingPiece{}
		if piece == firstPiece {
			return append(plain, partner.plain...)
		}
		return append(partner.plain, plain...)
	}
	j.waiting[j.next] = waitingPiece{first, piece, plain}
	j.next = (j.next + 1) % len(j.waiting)
	return nil
}
