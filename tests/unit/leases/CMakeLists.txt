tidelock_test(leases tidelock_leases)
