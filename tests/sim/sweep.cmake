# Read by ctest. These sweeps keep many cores busy.
set_tests_properties(Sweep.EverySeedKeepsEveryPromiseAndEveryProbeFires
                     PROPERTIES PROCESSORS 8)
set_tests_properties(Sweep.ServiceGoesOnThroughRandomLastingFaults PROPERTIES PROCESSORS 4)
