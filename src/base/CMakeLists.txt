tidelock_library(base absl::cleanup fmt::fmt Boost::headers Threads::Threads)
