tidelock_test(server tidelock_server)
