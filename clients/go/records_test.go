package tidelock

import (
	"context"
	"errors"
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"sort"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

func operate(t *testing.T, words ...string) {
	t.Helper()
	command := exec.Command(os.Getenv("TIDELOCK_PROGRAM"), append(words, "--timeout=60s")...)
	if said, err := command.CombinedOutput(); err != nil {
		t.Fatal(string(said))
	}
}

func newSpace(t *testing.T, c *Client, flags ...string) Space {
	name := fmt.Sprint("go/", rand.New(rand.NewSource(time.Now().UnixNano())).Uint64())
	operate(t, append([]string{"add-space", name}, flags...)...)
	return c.Space(name)
}

// allAtOnce makes count calls, and gives the first one's error of those that fail.
func allAtOnce(count int, call func(index int) error) error {
	failures := make([]error, count)
	var calls sync.WaitGroup
	calls.Add(count)
	for index := range failures {
		go func(index int) {
			defer calls.Done()
			failures[index] = call(index)
		}(index)
	}
	calls.Wait()
	for _, err := range failures {
		if err != nil {
			return err
		}
	}
	return nil
}

func keysOf(records []Record) (keys []string) {
	for _, record := range records {
		keys = append(keys, record.Key)
	}
	return keys
}

func TestARecordIsSwappedOnlyAtItsRevision(t *testing.T) {
	space := newSpace(t, connect(t, patient(t)))
	equal(t, must(space.Get(ctx, "job")), Record{Key: "job"})
	first := must(space.CompareAndPut(ctx, "job", 0, "queued")).Revision
	failsAs(t, errOf(space.CompareAndPut(ctx, "job", 0, "again")), ErrConflict)
	second := must(space.CompareAndPut(ctx, "job", first, "")).Revision
	equal(t, must(space.Get(ctx, "job")), Record{"job", "", second, first, 2})
	failsAs(t, errOf(space.CompareAndDelete(ctx, "job", first)), ErrConflict)
	deleted := must(space.CompareAndDelete(ctx, "job", second))
	equal(t, []bool{deleted.Deleted == 1, deleted.Revision > second, second > first}, []bool{true, true, true})
	equal(t, must(space.Delete(ctx, "job")), Committed{Revision: deleted.Revision})
}

func TestRacingSwapsLoseNoIncrement(t *testing.T) {
	space := newSpace(t, connect(t, patient(t)))
	failsAs(t, allAtOnce(20, func(int) error {
		for {
			read := must(space.Get(ctx, "count"))
			count, _ := strconv.Atoi(read.Value)
			if err := errOf(space.CompareAndPut(ctx, "count", read.Revision, strconv.Itoa(count+1))); !errors.Is(err, ErrConflict) {
				return err
			}
		}
	}), nil)
	equal(t, must(space.Get(ctx, "count")).Value, "20")
}

func TestValuesOfEverySizeSurviveUnderTheLongestCondition(t *testing.T) {
	c := connect(t, patient(t))
	name := fmt.Sprintf("%0255d", time.Now().UnixNano())
	lease := must(c.Acquire(ctx, name, long))
	space := newSpace(t, c).If(Condition{name, lease.Token()})
	sizes := []int{0, 1 << 16}
	for size := 560; size < 1100; size++ { // Around the ends of a last part, a whole part and a slice.
		sizes = append(sizes, size)
	}
	failsAs(t, allAtOnce(len(sizes), func(index int) error {
		key, value := fmt.Sprint("\x00\xff", index), make([]byte, sizes[index])
		rand.Read(value)
		must(space.Put(ctx, key, string(value)))
		if must(space.Get(ctx, key)).Value != string(value) {
			return fmt.Errorf("a value of %d bytes came back changed", len(value))
		}
		return nil
	}), nil)
	longest := strings.Repeat("k", mostKeyBytes)
	must(space.CompareAndPut(ctx, longest, 0, strings.Repeat("v", 1<<16)))
	failsAs(t, lease.Release(ctx), nil)
	failsAs(t, errOf(space.Put(ctx, longest, strings.Repeat("w", 5000))), ErrConditionFailed)
	equal(t, must(space.Get(ctx, longest)).Version, uint64(1))
}

func TestAListMatchesAModelForAnyRangeAndLimit(t *testing.T) {
	space, random := newSpace(t, connect(t, patient(t))), rand.New(rand.NewSource(1))
	draw := func(longest int) (key string) {
		for left := random.Intn(longest + 1); left > 0; left-- {
			key += string([]byte{"\x00ab\xfe\xff"[random.Intn(5)]})
		}
		return key
	}
	var commit Commit
	var all []string
	for seen := map[string]bool{"": true}; len(all) < 700; {
		if key := draw(6); !seen[key] {
			seen[key], all, commit.Puts = true, append(all, key), append(commit.Puts, Put{key, strings.Repeat("v", 70)})
		}
	}
	sort.Strings(all)
	at := must(space.Commit(ctx, commit)).Revision
	equal(t, must(space.Commit(ctx, Commit{Deletes: []Keys{Prefix("")}})).Deleted, uint32(len(all)))
	equal(t, len(must(space.List(ctx, Prefix(""), ListOptions{})).Records), 0)

	for round := 0; round < 200; round++ {
		from, end, limit := draw(2), draw(2), []int{0, 1, 300}[random.Intn(3)]
		keys, isWanted := Prefix(from), func(key string) bool { return strings.HasPrefix(key, from) }
		if end == "" || end >= from && round%2 == 0 {
			keys, isWanted = Between(from, end), func(key string) bool { return key >= from && (end == "" || key < end) }
		}
		var wanted []string
		for _, key := range all {
			if isWanted(key) {
				wanted = append(wanted, key)
			}
		}
		more := limit != 0 && len(wanted) > limit
		if more {
			wanted = wanted[:limit]
		}
		list := must(space.List(ctx, keys, ListOptions{uint32(limit), at}))
		equal(t, []any{keysOf(list.Records), list.More, list.Revision}, []any{wanted, more, at})
	}
}

func TestARecordWatchMissesNothingAfterAListOrAnOutage(t *testing.T) {
	config := patient(t)
	space := newSpace(t, connect(t, config))
	watcher, wire := behindRelay(t, config)
	listed := must(space.List(ctx, Between("a", "c"), ListOptions{}))
	first := must(space.Commit(ctx, Commit{Puts: []Put{{"a", "1"}, {"b", strings.Repeat("2", 9000)}, {"c", "3"}}}))
	watch := must(watcher.Space(space.name).Watch(ctx, Between("a", "c"), listed.Revision))
	equal(t, keysOf(must(watch.Next(ctx))), []string{"a", "b"})
	equal(t, must(space.Watch(ctx, Key("a"), 0)).Revision, first.Revision)

	wire.loseAnswers.Store(true)
	deleted := must(space.Delete(ctx, "a"))
	brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	failsAs(t, errOf(watch.Next(brief)), ErrNotExecuted)
	wire.loseAnswers.Store(false)
	equal(t, must(watch.Next(ctx)), []Record{{Key: "a", Revision: deleted.Revision}})

	quiet := later(func() ([]Record, error) { return watch.Next(ctx) })
	watcher.Close()
	failsAs(t, errOf(quiet()), ErrNotExecuted)
}

func TestEachLimitOnRecordsIsNamed(t *testing.T) {
	c := connect(t, patient(t))
	space := newSpace(t, c, "--max-bytes=8192")
	refused := func(err error, code Code, words string) {
		t.Helper()
		if failsAs(t, err, code); !strings.Contains(err.Error(), words) {
			t.Fatalf("%q lacks %q", err, words)
		}
	}
	refused(errOf(space.Put(ctx, "", "v")), ErrInvalid, "empty")
	refused(errOf(space.Put(ctx, strings.Repeat("k", 1025), "v")), ErrInvalid, "1024")
	refused(errOf(space.Get(ctx, strings.Repeat("k", 5000))), ErrInvalid, "1024")
	refused(errOf(space.Put(ctx, "k", strings.Repeat("v", 1<<16+1))), ErrInvalid, "65536")
	refused(errOf(space.Put(ctx, "k", strings.Repeat("v", 1<<20))), ErrInvalid, "65536")
	refused(errOf(space.Put(ctx, "k", strings.Repeat("v", 5000))), ErrFull, "quota")
	refused(errOf(space.List(ctx, Between("b", "a"), ListOptions{})), ErrInvalid, "before")
	refused(errOf(c.Space("go/none").Get(ctx, "k")), ErrInvalid, "add-space")
	refused(errOf(space.If(Condition{strings.Repeat("n", 2000), 1}).Put(ctx, "k", "v")), ErrInvalid, "255")

	first := must(space.Put(ctx, "k", "v")).Revision
	eventually(t, func() bool {
		must(space.Put(ctx, "k", strings.Repeat("v", 1000)))
		return errOf(space.List(ctx, Key("k"), ListOptions{At: first})) != nil
	})
	refused(errOf(space.Watch(ctx, Key("k"), first)), ErrHistoryGone, "list the records again")
}

func TestACommitWaitsForItsSpacesRateWhileItMayRetry(t *testing.T) {
	config := patient(t)
	space := newSpace(t, connect(t, config), "--rate=10")
	failsAs(t, allAtOnce(10, func(index int) error { return errOf(space.Put(ctx, fmt.Sprint(index), "v")) }), nil)

	var costly Commit // It takes 100 s of the rate.
	for index := 0; index < 1000; index++ {
		costly.Puts = append(costly.Puts, Put{fmt.Sprint(index), ""})
	}
	must(space.Commit(ctx, costly))
	failsAs(t, errOf(space.Put(ctx, "late", "v")), ErrFull)
	equal(t, must(space.Get(ctx, "late")).Exists(), false)
}

func TestTheSlicesOfLargeGetsDoNotFillTheQueue(t *testing.T) {
	space := newSpace(t, connect(t, patient(t)))
	must(space.Commit(ctx, Commit{Puts: []Put{{Key: "k", Value: strings.Repeat("v", 65536)}}}))
	must(0, allAtOnce(400, func(int) error {
		_, err := space.Get(ctx, "k")
		return err
	}))
}

// The room for parts takes 12 such commits. Parts that stayed would lapse only after 10 s.
func TestACommitThatGivesUpOverTheRateFreesItsParts(t *testing.T) {
	space := newSpace(t, connect(t, patient(t)), "--max-bytes", "2097152", "--rate", "1")
	large := Commit{Puts: []Put{{Key: "k", Value: strings.Repeat("v", 65536)}}}
	must(space.Commit(ctx, large)) // The space is now over its rate for a minute.
	config := patient(t)
	config.RetryFor = 8 * time.Second
	hasty := connect(t, config).Space(space.name)
	for count := 0; count < 20; count++ {
		_, err := hasty.Commit(ctx, large)
		equal(t, errors.Is(err, ErrFull), true)
	}
}
