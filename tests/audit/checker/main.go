// The checker holds a recorded history to the promises of docs/guarantees.md. It was written from
// the documents, and shares nothing with the service or with the bench's checker.
package main

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strings"
)

func main() {
	flag.Parse()
	if flag.NArg() != 1 {
		fmt.Fprintln(os.Stderr, "usage: checker [-drift FRACTION] HISTORY_FOLDER")
		os.Exit(2)
	}
	history, err := readHistory(flag.Arg(0))
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	promises, summarize := promises, summarize
	if len(history.all("succession")) > 0 {
		promises, summarize = timelyPromises, summarizeTimely
	}
	if len(history.all("trial")) > 0 {
		os.Exit(judgeTrial(history))
	}
	summarize(history)

	status := 0
	for _, p := range promises {
		if err := p.check(history); err != nil {
			fmt.Printf("BROKEN  %v: %v\n", p, err)
			status = 1
		} else if status == 0 {
			status = p.tryForgeries(history)
		}
	}
	os.Exit(status)
}

// The name in brackets is the one that docs/internals/promises.md gives the check.
func (p promise) String() string {
	function := runtime.FuncForPC(reflect.ValueOf(p.check).Pointer()).Name()
	return fmt.Sprintf("%s [%s]", p.name, strings.TrimPrefix(function, "main."))
}

func (p promise) tryForgeries(history History) (status int) {
	for i, forge := range p.forgeries {
		if p.check(forge(history)) == nil {
			fmt.Printf("BLIND   %v: its forgery %d passed\n", p, i)
			return 1
		}
	}
	fmt.Printf("kept    %v (forgeries rejected: %d)\n", p, len(p.forgeries))
	return 0
}

func summarize(h History) {
	outcomes, calls := map[string]int{}, 0
	for _, e := range h.where(func(e *Event) bool { return e.Outcome != "" }) {
		outcomes[e.Outcome]++
		calls++
	}
	var longest int64
	for _, demand := range h.all("progress") {
		longest = later(longest, demand.Ended-demand.Sent)
	}
	fmt.Printf("%d calls in %d s: %v\n", calls, (h[len(h)-1].Ended-h[0].Sent)/1e9, outcomes)
	fmt.Printf("%d beliefs, %d changes watched, %d grants seen only by others\n",
		len(h.all("belief")), len(h.all("change")), len(unwittingGrants(h)))
	fmt.Printf("%d leases were dropped beside others that were kept alive\n", len(h.all("overdue")))
	fmt.Printf("%d adoptions, %d cordons, %d gangs\n", len(h.all("adopted")), len(h.all("cordoned")), len(h.all("gang")))
	fmt.Printf("%d puts of records, %d refused, %d unknown\n", len(h.all("put")), len(h.all("put_refused")), len(h.all("put_unknown")))
	fmt.Printf("%d faults, %d demands for progress, the longest met in %d ms\n",
		len(h.all("fault")), len(h.all("progress")), longest/1e6)
	fmt.Printf("%d renewals shared a request; of each outage there counted:", sharedRenewals(h))
	for _, counted := range outages(h) {
		fmt.Printf(" %d ms", counted.Milliseconds())
	}
	fmt.Println()
}
