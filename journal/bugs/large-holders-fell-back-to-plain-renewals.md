# Large holders fell back to plain renewals

**Found by:** [a review of keep-alives](review-of-keep-alives.md#still-open).

**How it showed.** A holder of thousands of short leases lost them if its principal lost the right to hold for a moment, or had no room for further groups (P7d, K2).

**Causes.** Each lease that a keep-alive did not keep sent a plain renewal, at most 256 in a round trip. And a client that had released most of its leases kept a group for each one that was left.

**Fix.** In C++ and Go, if no lease of a large group is kept, one asks why, and the others stay in the group. The leases of a group that is under half full move to earlier groups.

**Cost.** A large group hears one round trip later that it has expired. A move costs a join.

**What remains.** The service forgets an emptied group only a TTL later, and clients of 0.3.0 move no leases. If a group's leases lose only some of their rights, those still go alone.

**Tests.** `WithoutTheRight.*`, `WithoutGroups.*`, and Go's `large_group_test.go`.
