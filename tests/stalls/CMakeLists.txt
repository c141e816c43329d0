# `make test-stalled` preloads this into every test of real servers.
add_library(stalls MODULE stalls.cc)
target_compile_options(stalls PRIVATE -fno-sanitize=all)
target_link_options(stalls PRIVATE -fno-sanitize=all)
