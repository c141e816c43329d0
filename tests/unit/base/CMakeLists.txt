tidelock_test(base tidelock_base)
