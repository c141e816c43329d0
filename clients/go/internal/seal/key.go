package seal

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"strings"

	"golang.org/x/crypto/curve25519"
)

const (
	keyLabel    = "tidelock-principal-key-1:"
	maxFileSize = 4096
)

// Key is a principal's key.
type Key struct {
	epoch              uint32
	credential         uint64
	secret, sequencers [32]byte
}

var anyKeyLabel = regexp.MustCompile(`tidelock-[a-z]+-key-[0-9]+:`)

// ReadKey reads a key file, which must be closed to all users but those it was given to.
func ReadKey(file string) (Key, error) {
	// A platform can put a secret into a variable as easily as into a file. It must stay out of logs.
	if anyKeyLabel.MatchString(file) {
		return Key{}, errors.New("a key was given in place of a key file's name; put the key in a file")
	}
	text, status, err := readWithStatus(file)
	if err != nil {
		return Key{}, fmt.Errorf("cannot read the key file: %w", err)
	}
	if status.Mode().Perm()&0o077 != 0 && !isGivenByRoot(status) {
		return Key{}, fmt.Errorf("the key file %s is open to other users; run: chmod 600 %[1]s "+
			"(for a Kubernetes Secret, set defaultMode: 0440 and an fsGroup)", file)
	}
	if bytes.IndexByte(text, 0) >= 0 {
		return Key{}, fmt.Errorf("%s: this is not UTF-8 text; save the key as UTF-8", file)
	}
	// Editors add a byte order mark, and blank space.
	key, err := ParseKey(strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff")))
	if err != nil {
		return Key{}, fmt.Errorf("%s: %w", file, err)
	}
	return key, nil
}

// readWithStatus examines the very file that it reads, though its name may be swapped meanwhile.
func readWithStatus(file string) ([]byte, os.FileInfo, error) {
	opened, err := os.Open(file)
	if err != nil {
		return nil, nil, err
	}
	defer opened.Close()
	text, err := io.ReadAll(io.LimitReader(opened, maxFileSize))
	if err != nil {
		return nil, nil, err
	}
	status, err := opened.Stat()
	return text, status, err
}

// ParseKey parses the text of a key file.
func ParseKey(text string) (Key, error) {
	if strings.HasPrefix(text, "tidelock-cluster-key-") {
		return Key{}, errors.New("this is the cluster key, which is for servers; a client needs a principal's key")
	}
	encoded, err := base64.RawURLEncoding.DecodeString(strings.TrimSpace(strings.TrimPrefix(text, keyLabel)))
	in := bytes.NewReader(encoded)
	epoch, _ := binary.ReadUvarint(in)
	credential, overflow := binary.ReadUvarint(in)
	rest, _ := io.ReadAll(in)

	if err == nil && overflow == nil && strings.HasPrefix(text, keyLabel) && epoch <= math.MaxUint32 && len(rest) == 64 {
		if _, err := curve25519.X25519(rest[:32], rest[32:]); err == nil {
			return Key{uint32(epoch), credential, *(*[32]byte)(rest), *(*[32]byte)(rest[32:])}, nil
		}
	}
	return Key{}, errors.New("this is not a principal's key, or it is damaged; ask an operator for a new one")
}
