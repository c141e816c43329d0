tidelock_library(net tidelock_wire absl::strings Threads::Threads)
