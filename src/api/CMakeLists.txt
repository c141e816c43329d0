tidelock_library(api tidelock_client tidelock_config tidelock_net absl::strings Threads::Threads)
