package tidelock

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sort"
	"strings"
)

const (
	mostMembers   = 16_384
	mostPartNames = 64
	mostPartBytes = 800
	longestName   = 255
)

// planGang packs names into the parts that docs/internals/protocol.md describes.
func planGang(given []string) (digest opaque, parts []gangAdd, err error) {
	if len(given) == 0 || len(given) > mostMembers {
		return 0, nil, invalidf("%d names were given; a gang has 1 to %d", len(given), mostMembers)
	}
	names := append([]string(nil), given...)
	sort.Strings(names)
	first, previous, packed := 0, "", []byte(nil)
	for index, name := range names {
		if name == "" || len(name) > longestName {
			return 0, nil, invalidf("a name is %d bytes long; use 1 to %d", len(name), longestName)
		}
		if name == previous {
			return 0, nil, invalidf("the name %s is given twice; give each once", name)
		}
		before := len(packed)
		if packed = packName(packed, previous, name); len(packed) > mostPartBytes || index-first == mostPartNames {
			parts = append(parts, gangAdd{uint32(first), string(packed[:before])})
			first, packed = index, packName(packed[:0], "", name)
		}
		previous = name
	}
	hash := sha256.Sum256([]byte(strings.Join(names, " ") + " "))
	return opaque(binary.LittleEndian.Uint64(hash[:])), append(parts, gangAdd{uint32(first), string(packed)}), nil
}

func invalidf(format string, values ...any) error {
	return &Error{Code: ErrInvalid, Message: fmt.Sprintf(format, values...)}
}

func sharedLength(previous, name string) (shared int) {
	for shared < len(previous) && shared < len(name) && previous[shared] == name[shared] {
		shared++
	}
	return shared
}

func packName(packed []byte, previous, name string) []byte {
	shared := sharedLength(previous, name)
	packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(shared)), uint64(len(name)-shared))
	return append(packed, name[shared:]...)
}

func unpackNames(packed string) (names []string) {
	previous := ""
	for in := (textReader{rest: packed}); in.rest != ""; names = append(names, previous) {
		shared, rest := in.number(), in.text()
		if in.failed || shared > uint64(len(previous)) {
			return nil
		}
		previous = previous[:shared] + rest
	}
	return names
}
