tidelock_test(http tidelock_http)
