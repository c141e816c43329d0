package tidelock

import "context"

// A Record is a small permanent value. Its revisions are fencing tokens: they rise with every commit,
// but not in steps of one.
type Record struct {
	Key      string // 1 to 1,024 bytes, of any kind.
	Value    string // Up to 65,536 bytes.
	Revision Token
	Created  Token  // The revision of its first put.
	Version  uint64 // How many puts it has had since then.
}

// Exists is false if Get found no record, or if a watch reports its deletion.
func (r Record) Exists() bool { return r.Version != 0 }

// Keys are one key, or a range of them. They sort as unsigned bytes.
type Keys struct{ keyRange }

// Key is only that key.
func Key(key string) Keys { return Keys{keyRange{From: key}} }

// Between is from the first key up to the second, which it excludes. An empty end is above all keys.
func Between(from, end string) Keys { return Keys{keyRange{from, &end}} }

// Prefix is every key that starts with prefix.
func Prefix(prefix string) Keys {
	end := []byte(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return Between(prefix, string(end))
}

// A Guard makes a commit fail as ErrConflict unless Keys has Count records, and none has changed after Revision.
type Guard struct {
	Keys     Keys
	Count    uint32
	Revision Token
}

// Unchanged guards one record at the revision that was read. Zero means that it is absent.
func Unchanged(key string, revision Token) Guard {
	if revision == 0 {
		return Guard{Keys: Key(key)}
	}
	return Guard{Key(key), 1, revision}
}

// A Put sets a record.
type Put struct{ Key, Value string }

// A Commit has changes that take effect together, at one revision, or not at all. It may have 68 KiB,
// guard 1,024 records and change 1,024. A key that is put may be in no other change.
type Commit struct {
	Guards  []Guard
	Puts    []Put
	Deletes []Keys
}

// Committed is what a write did.
type Committed struct {
	Revision Token // The commit's; or the space's, if it changed nothing.
	Deleted  uint32
}

// ListOptions may all be left at zero.
type ListOptions struct {
	Limit uint32 // Zero for all.
	At    Token  // An earlier revision, while the history has it. Zero for the newest.
}

// Records are a list as of one revision. Watch after that to miss nothing.
type Records struct {
	Records  []Record // In the order of their keys.
	Revision Token
	More     bool // The limit has left some out.
}

// A Space has records, which outlive any lease. An operator makes it with `tidelock add-space`. Reading
// needs the read right to its name, and writing the admin right. Any goroutine may use it.
//
// Each read reflects every call that had ended before it began. A write takes effect at most once. After
// any error but ErrUnknown it has changed nothing, and never will.
type Space struct {
	client    *Client
	name      string
	condition Condition
}

// Space sends nothing, so only a call on it tells whether it exists.
func (c *Client) Space(name string) Space { return Space{client: c, name: name} }

// If gives the same space, with writes that take effect only while the condition is met.
func (s Space) If(condition Condition) Space { return Space{s.client, s.name, condition} }

// Get reads one record. If there is none, the result has only the key, and so a Revision of zero.
func (s Space) Get(ctx context.Context, key string) (Record, error) {
	found, err := s.List(ctx, Key(key), ListOptions{})
	if len(found.Records) == 0 {
		return Record{Key: key}, err
	}
	return found.Records[0], nil
}

// Put sets a record, whatever it had.
func (s Space) Put(ctx context.Context, key, value string) (Committed, error) {
	return s.Commit(ctx, Commit{Puts: []Put{{key, value}}})
}

// CompareAndPut fails as ErrConflict unless the record is still at that revision, or absent if that is zero.
func (s Space) CompareAndPut(ctx context.Context, key string, revision Token, value string) (Committed, error) {
	return s.Commit(ctx, Commit{Guards: []Guard{Unchanged(key, revision)}, Puts: []Put{{key, value}}})
}

// Delete removes a record, if there is one.
func (s Space) Delete(ctx context.Context, key string) (Committed, error) {
	return s.Commit(ctx, Commit{Deletes: []Keys{Key(key)}})
}

// CompareAndDelete is to Delete as CompareAndPut is to Put.
func (s Space) CompareAndDelete(ctx context.Context, key string, revision Token) (Committed, error) {
	return s.Commit(ctx, Commit{Guards: []Guard{Unchanged(key, revision)}, Deletes: []Keys{Key(key)}})
}
