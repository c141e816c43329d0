tidelock_test(api tidelock_api)
