# At the quota of clients, a wrapped handle did not admit its holder

**Found by:** independent tests of the gateway and of the clients.

**How it showed.** At `--max-clients`, a second gateway refused a keyed renewal, and `adopt --if-held` exited 1 (D19).

**Cause.** The client did not look for a handle inside a `Relay`, a `Conditional` or a step of a gang. Four partial classifiers disagreed about wrapped operations.

**Fix.** `leases::traits_of` unwraps first, and does not compile unless it names every operation. It replaces all four. Go lacked only the step of a gang.

**Test.** `Guests.AHandleCountsHoweverItsOperationIsWrapped`, `TestAHandleWorksThough…` in Go, and `test_a_keyed_renewal…` in `upkeep_test.py`.

**Cost.** None.
