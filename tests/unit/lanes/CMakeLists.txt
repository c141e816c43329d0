# Apart from the other tests of leases, since these have threads and so run under ThreadSanitizer too.
tidelock_test(lanes tidelock_server)
target_sources(lanes_test PRIVATE mixed_fleet.cc recording.cc)
