tidelock_test(seal tidelock_seal)
