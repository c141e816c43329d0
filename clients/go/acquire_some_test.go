package tidelock

import "testing"

func TestACountTakesTheFirstFreeNames(t *testing.T) {
	c := connect(t, patient(t))
	gpus := []string{t.Name() + "/0", t.Name() + "/1", t.Name() + "/10", t.Name() + "/2"}
	must(c.TryAcquire(ctx, gpus[1], long))
	two := must(c.TryAcquireSome(ctx, gpus, 2, long))
	equal(t, len(two), 2)
	for _, name := range []string{gpus[0], gpus[2]} {
		equal(t, must(c.Validate(ctx, name, two[name].Token())).Current, true)
		failsAs(t, two[name].Renew(ctx, 0), nil)
	}
	failsAs(t, errOf(c.TryAcquireSome(ctx, gpus, 2, long)), ErrBusy)
	for _, count := range []int{-1, 0, 5} {
		failsAs(t, errOf(c.TryAcquireSome(ctx, gpus, count, long)), ErrInvalid)
	}
	failsAs(t, errOf(c.TryAcquireSome(ctx, []string{"twice", "twice"}, 1, long)), ErrInvalid)
}
