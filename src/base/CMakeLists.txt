tidelock_library(base fmt::fmt)
