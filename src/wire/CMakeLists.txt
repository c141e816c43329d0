tidelock_library(wire tidelock_base Boost::headers)
