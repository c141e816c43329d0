package tidelock

import "time"

// The messages of "Records" in docs/internals/protocol.md.

const (
	mostKeyBytes    = 1024
	mostCommitBytes = 68 << 10
	mostCommitPart  = 850
	sliceBytes      = 1024
)

type (
	recordStep   any
	recordQuery  any
	recordChange any
)

// Writes.
type (
	recordWrite struct {
		Space string
		Step  recordStep
	}
	finishCommit struct {
		Upload opaque
		Parts  uint8
		Rest   string
	}
	stagePart struct {
		Upload opaque
		Index  uint8
		Part   string
	}
	wireCommit struct {
		Guards  []Guard
		Changes []recordChange
	}
	putRecord struct {
		Key, Value string
		Anchor     uint64 // Only the etcd front has anchors.
	}
	keyRange struct {
		From string
		End  *string // Nil for only From.
	}
)

// Reads.
type (
	recordRead struct {
		Space string
		Query recordQuery
	}
	keysFrom struct {
		From   string
		Prefix *uint16 // Nil for only From.
	}
	listRecords struct {
		Keys          keysFrom
		At            Token
		Limit, Offset uint32
	}
	recordChanges struct {
		Keys      keysFrom
		After, At Token
		Offset    uint32
	}
)

// Results.
type (
	committed struct {
		Before, Revision Token
		Deleted          uint32
	}
	guardFailed struct {
		Guard    uint32
		Revision Token
	}
	commitDeferred struct {
		LacksParts bool
		Pause      time.Duration
	}
	partStaged  struct{}
	recordSlice struct {
		Bytes  string
		At     Token
		Size   uint32
		More   bool
		SkipTo string
	}
)

func (r keyRange) contains(key string) bool {
	if r.End == nil {
		return key == r.From
	}
	return key >= r.From && (*r.End == "" || key < *r.End)
}

// around gives the narrowest keys that a read can name, and that have all of the range.
func (r keyRange) around() keysFrom {
	if r.End == nil {
		return keysFrom{From: r.From}
	}
	end, shared := *r.End, uint16(0)
	for int(shared) < least(len(r.From), len(end)) && r.From[shared] == end[shared] {
		shared++
	}
	if at := int(shared); at < len(r.From) && at+1 == len(end) && int(end[at]) == int(r.From[at])+1 {
		shared++
	}
	return keysFrom{r.From, &shared}
}
