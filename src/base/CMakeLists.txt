tidelock_library(base fmt::fmt Boost::headers)
