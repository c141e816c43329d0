tidelock_test(config tidelock_config)
