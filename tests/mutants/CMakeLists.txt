add_test(NAME Mutants.EveryPatchStillApplies COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --check)
