// Made-up histories that the checks of trials.go must reject.

package main

import "time"

func answerAnyway(History) History {
	return History{{Op: "demand", Name: "silentWithoutMajority", Ended: 3}, {Op: "get", Outcome: "done", Sent: 1, Ended: 2}}
}

func overlapOf(client string) forgery {
	return func(History) History {
		return History{{Op: "belief", Name: duty, Client: client, Ended: 2}, {Op: "belief", Name: duty, Sent: 1, Ended: 3}}
	}
}

func silence(name string, length time.Duration) forgery {
	return func(History) History {
		end := int64(length)
		return History{{Op: "demand", Name: name, Ended: end}, {Op: "probe", Outcome: "unknown", Ended: end / 2},
			{Op: "probe", Outcome: "done", Sent: end / 2, Ended: end}}
	}
}

func refuseForNothing(History) History {
	return History{{Op: "trial"}, {Op: "acquire", Outcome: "full"}, {Op: "loss", Sent: 1, Ended: 2}}
}

func hangProbe(History) History { return History{{Op: "probe", Ended: int64(time.Minute)}} }

func failProbe(History) History {
	return History{{Op: "demand", Name: "failsNoCall", Ended: 3}, {Op: "probe", Outcome: "unknown", Sent: 1, Ended: 2}}
}

func surviveLoss(History) History {
	return History{{Op: "acquire", Outcome: "done", Token: 1}, {Op: "loss", Sent: 1, Ended: 2},
		{Op: "renew", Outcome: "done", Presented: 1, Sent: 3, Ended: 3}}
}

func keepUnknownGrant(History) History {
	return History{{Op: "acquire", Name: kept, Outcome: "unknown"}, {Op: "demand", Name: "goesOn", Sent: 1},
		{Op: "census", Sent: 2}, {Op: "get", Name: kept, Outcome: "done", Sent: 2}}
}

func claimNoValidity(History) History {
	return History{{Op: "held"}, {Op: "roll", Sent: 1, Ended: 2}, {Op: "held", Sent: 3, SafeUntil: 4}}
}
