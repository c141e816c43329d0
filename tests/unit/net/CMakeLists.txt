tidelock_test(net tidelock_net)
