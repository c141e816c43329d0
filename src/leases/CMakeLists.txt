pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
tidelock_library(leases tidelock_nopaxos absl::btree absl::flat_hash_map absl::function_ref
                 absl::inlined_vector PkgConfig::sodium)
# Its flattened functions use up GCC's allowance for inlining, which then leaves even memcpy a call.
target_compile_options(tidelock_leases PRIVATE $<$<CXX_COMPILER_ID:GNU>:--param=inline-unit-growth=200>)
