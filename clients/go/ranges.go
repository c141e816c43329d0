package tidelock

import (
	"encoding/binary"
	"math"
	"time"
)

// The messages and records of streams: see docs/internals/protocol.md.
type (
	readRange struct {
		Subject              uint8
		Prefix, After, Until string
	}
	piece struct {
		After, Through string
		Newest         Revision
		More           bool
		Records        string
	}
	pull struct {
		Stream, Number uint64
		Pieces         uint32
		Floor          uint64
		Query          string
		Overlaps       bool
	}
	pulled struct {
		Stream, Number uint64
		Last           bool
		Wait           time.Duration
		Piece          string
		Leads          bool
	}
)

const (
	subjectChanges = iota
	subjectNames
	subjectHolders

	afterAllNames = "\xff"
)

func (in *reader) pulled() pulled {
	in.take(1)
	return pulled{in.varint(math.MaxUint64), in.varint(math.MaxUint64), in.varint(1) == 1,
		time.Duration(in.varint(math.MaxInt32)) * time.Millisecond,
		string(in.take(in.varint(uint64(len(in.rest))))), in.varint(1) == 1}
}

// A follower ends each piece with the slot of the state that it has read.
func (p pulled) slot() string { return p.Piece[most(len(p.Piece)-8, 0):] }

func positionOf(r Revision) string { return string(binary.BigEndian.AppendUint64(nil, uint64(r))) }

func revisionAt(position string) Revision {
	var bytes [8]byte
	copy(bytes[:], position)
	return Revision(binary.BigEndian.Uint64(bytes[:]))
}

// A textReader is a reader whose strings share the memory of its input, since a list has very many.
type textReader struct {
	rest   string
	failed bool
}

func (in *textReader) number() (value uint64) {
	for i := 0; i < len(in.rest) && i < binary.MaxVarintLen64; i++ {
		if value |= uint64(in.rest[i]&0x7f) << (7 * i); in.rest[i] < 0x80 {
			in.rest = in.rest[i+1:]
			return value
		}
	}
	*in = textReader{failed: true}
	return 0
}

func (in *textReader) text() (text string) {
	if size := in.number(); size <= uint64(len(in.rest)) {
		text, in.rest = in.rest[:size], in.rest[size:]
	} else {
		*in = textReader{failed: true}
	}
	return text
}

// decodePiece ignores its padding.
func decodePiece(padded string) (piece, bool) {
	in := textReader{rest: padded}
	decoded := piece{in.text(), in.text(), Revision(in.number()), in.number() != 0, in.text()}
	return decoded, !in.failed
}

// eachRecord gives a reader of each record. Any bytes after the fields that we know are ignored.
func eachRecord(pieces []piece, visit func(textReader)) {
	for _, p := range pieces {
		for records := (textReader{rest: p.Records}); records.rest != ""; {
			visit(textReader{rest: records.text()})
		}
	}
}

func countRecords(pieces []piece) (count int) {
	eachRecord(pieces, func(textReader) { count++ })
	return count
}

// A changeRecord also has what a mirror needs.
type changeRecord struct {
	Change
	limit     uint16
	valueOnly bool
}

func eachChange(pieces []piece, visit func(changeRecord)) {
	var texts actorTexts
	eachRecord(pieces, func(in textReader) {
		change := Change{Revision: Revision(in.number()), Kind: ChangeKind(in.number()), Name: in.text(),
			Token: Token(in.number()), Replaces: Token(in.number()), Value: in.text()}
		if !in.failed {
			limit, by := uint16(in.number()), decodeActor(in.text())
			change.By, change.InGang = texts.of(by), by.InGang
			visit(changeRecord{change, limit, by.ValueOnly})
		}
	})
}

func namesIn(pieces []piece) []NameInfo {
	count := countRecords(pieces)
	names, holders := make([]NameInfo, 0, count), make([]Holder, 0, count)
	var texts actorTexts
	eachRecord(pieces, func(in textReader) {
		name := in.text()
		holder := Holder{Token: Token(in.number()), Limit: uint16(in.number()), InTransfer: in.number() != 0,
			Revoked: in.number() != 0, Value: in.text()}
		by := decodeActor(in.text())
		holder.By, holder.InGang = texts.of(by), by.InGang
		holder.Remaining = time.Duration(in.number()%(math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
		info := NameInfo{Name: name, HolderCount: uint32(in.number()), WaiterCount: uint32(in.number())}
		if in.number() != 0 {
			reason := in.text()
			info.Cordon = &reason
		}
		if in.failed {
			return
		}
		if len(names) == 0 || names[len(names)-1].Name != name {
			names = append(names, info)
		}
		if last := &names[len(names)-1]; holder.Token != 0 {
			holders = append(holders, holder)
			last.Holders = holders[len(holders)-len(last.Holders)-1 : len(holders) : len(holders)]
		}
	})
	return names
}
