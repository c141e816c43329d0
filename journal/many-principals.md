# A principal for each runner

**Not built.** The limit is still 1,000 principals, and the aim was 30,000. The constant is the smallest part, so this lists the rest. The figures are estimates from reading the code, and nothing was run at that size.

| what | at 30,000 | a remedy |
|---|---|---|
| Each frontend lists all principals through the log, and pauses 20 ms for each page | 2,100 pages, so 45 s a round. Until then a new principal shares the strangers' rate of 1,000. | Ids rise, so take one above all that the last whole list could have had as in force. `ListedKeys` does that for rotated keys. |
| A frontend measures every account ten times a second | A millisecond or two in its loop, each time | Keep a list of the accounts that have a demand. |
| Each read of the change feed hashes all accounts, for its `RightsDigest` | 0.3 ms of the execution thread | Keep the digest until an account changes or a grace ends. `shorten_graces` needs the same. |
| The monitor lists all principals at each look, and that is also its probe | 2,100 logged reads a look, and 240,000 series in a scrape | Probe with one page, look a viewer up by id, and export only the fullest quotas. |
| `status` lists them all to name the busiest | Seconds | A read by id, which is a new request. |
| `accept-loss` compares the lists pairwise, and suspends every key | A billion comparisons, and 30,000 runs of `confirm-principal` | Compare sorted lists, and confirm by prefix. |
| Ids have 16 bits, and are never used again | The fleet can be replaced once | Wider ids, which are in every credential, claim and heartbeat. |
| Each principal has room for 16 guests, and a share of the backlog | Both totals assume 1,000 | Raise them, under a cluster version. |

So many lists, and the ids, suggest another design: a key that is derived from a principal's, with a narrower prefix and an expiry. It needs no row, no list and no id.
