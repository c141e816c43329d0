tidelock_library(storage tidelock_nopaxos tidelock_net Threads::Threads)
