tidelock_library(net tidelock_wire absl::function_ref absl::strings Threads::Threads)
