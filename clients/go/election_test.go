package tidelock

import (
	"context"
	"testing"
	"time"
)

func TestALeadersNewValueIsNews(t *testing.T) {
	c := connect(t, patient(t))
	term, seen := must(c.Campaign(ctx, t.Name(), "first", long.TTL)), c.Observe(t.Name())
	equal(t, must(seen.Next(ctx)).Value, "first")
	failsAs(t, term.SetValue(ctx, "second"), nil)
	limited, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	equal(t, must(seen.Next(limited)).Value, "second")
}
